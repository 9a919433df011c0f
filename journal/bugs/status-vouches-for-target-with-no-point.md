# `status` called a target with no point seconds behind

**Showed.** The first `create` was killed, and `status` showed the target as it does after a success.

**Cause.** The time of opening stood in for the time of a point.

**Fix.** Each `create` takes the time from the newest point of this cluster that the target really has. With none, `status` says so and the target counts as failing.

**Cost.** The alert can fire during a long first backup.

**Test.** `a_killed_first_run_is_no_point_and_leaves_its_room_to_the_next`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
