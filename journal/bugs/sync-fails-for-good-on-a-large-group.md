# One large group stopped `user sync` for good

**Showed.** Every run failed with `ERANGE`. A user in 1,100 groups stopped it part of the way, and a newcomer on the second line of a split group was never added.

**Cause.** The lookup gave up at 1 MiB. The limit of groups was met only at the coordinator. Only a group's first line was read.

**Fix.** The buffer grows. A user in too many groups is named, joins none and still leaves any. All lines with the group's number count.

**Cost.** One `getent group` for each run.

**Test.** `an_awkward_user_or_group_opens_nothing_and_stops_nobody_else`, which failed before.

**Found by.** An independent test of rights.
