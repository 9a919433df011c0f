# A rollback to before the first scheduler reused ids

**Showed.** After a rollback to disks from before any scheduler had run, scripts' ids begin at 1 again.

**Cause.** `fence_lost_history` finds no lease to move ahead. It would have to make the job system's folders itself.

**Fix.** It makes those folders as a scheduler would, with a lease that is far ahead and whose holder is no scheduler. So does a restore.

**Test.** `no_id_is_used_again_after_a_rollback_to_before_the_first_scheduler`.

**Cost.** The first scheduler takes about a second more to challenge that holder.

**Found by.** An independent test of the fixes to the namenodes.
