# A resumed job is stale by its own `chmod` (open)

**Showed.** One task read a file with `--at` and set its mode from 755 to 644. Another failed, and the job was resumed and published. Nobody else did anything, and it was stale at once.

**Cause.** Probably that `has_alone_changed` goes by the snapshot of the resumed job, which already has the earlier round's mode.

**Fix.** None has been tried.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). This is not mended: the promise is narrower, and every job that read with `--at` gets "cannot tell".

**Test.** `a_job_that_read_in_a_snapshot_cannot_be_told_up_to_date_and_is_resumed_only_on_the_same_one`.

**Still open.** A narrower promise is no fix: nobody else has changed anything, and the job must be run again. [A script](../../bugs/open/resumed-job-is-stale-by-its-own-chmod) shows it.

**Found by.** An independent test of the fixes to jobs.
