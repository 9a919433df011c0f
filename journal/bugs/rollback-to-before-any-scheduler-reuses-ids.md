# A rollback to before the first scheduler reuses ids (open)

**Showed.** After a rollback to disks from before any scheduler had run, scripts' ids begin at 1 again.

**Cause.** `fence_lost_history` finds no lease to move ahead. It would have to make the job system's folders itself, which has not been tried.

**Test.** [A script](../../bugs/open/rollback-to-before-any-scheduler-reuses-ids).

**Found by.** An independent test of the fixes to the namenodes.
