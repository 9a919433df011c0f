# A job is stale by a later job's `chmod` of a file that it read in a snapshot (open)

**Showed.** A job read a file with `--at`, and the next job of its chain set today's mode of that file. The chain was stale at once. 0.6.0 calls it up to date.

**Cause.** Rights in a snapshot are now compared, and only [the job's own changes](job-is-stale-by-its-own-chmod-behind-a-link-or-rename.md) are allowed for.

**Fix.** None has been tried. The job's record has only a digest of those rights, and nothing of the attributes that gave them, so a later job's change cannot be told from one that others made beside it.
The comparison stays, since without it a job is wrongly up to date.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). This is not mended: the promise is narrower, and every job that read with `--at` gets "cannot tell".

**Test.** `a_job_that_read_in_a_snapshot_cannot_be_told_up_to_date_and_is_resumed_only_on_the_same_one`.

**Still open.** A narrower promise is no fix: nobody else has changed anything, and the job must be run again. [A script](../../bugs/open/job-is-stale-by-a-later-jobs-chmod-of-a-snapshots-file) shows it.

**Found by.** An independent test of the fixes to jobs and batch scripts.
