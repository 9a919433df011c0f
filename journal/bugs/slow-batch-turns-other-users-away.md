# One user's slow batch had others turned away

**Showed.** At a load of about 200, `others_commits_pass_a_users_queue_of_long_ones` failed once. The other user's session was refused as "overloaded", after 2 s.

**Cause.** Users take turns for permits, but only as those come back. The flood held them all, and commits that share a batch give theirs back together.

**Fix.** A user who holds no permit gets one of 16 spare ones, beyond the limit. They do not count against it, so the queues lose nothing by them.

| other options | what is against them |
|---|---|
| Have the test ask again. | [That was tried](../runs/unsteady-tests.md), and left nothing to bound her wait. |
| Keep each user below the limit. | When the limit falls, he already holds more than it. |
| A spare for every user. | Thousands of users would then have no limit. |

**Cost.** Up to 16 more commits and 16 more reads are under way, and each permit is counted in a map. That has not been timed. A user's second request at once, and a seventeenth such user, wait as before.

**Test.** `a_few_users_who_hold_no_permit_do_not_wait_for_anothers_and_take_none_from_the_queue`. The test that showed it is unchanged.

**Found by.** The test suite, under load.
