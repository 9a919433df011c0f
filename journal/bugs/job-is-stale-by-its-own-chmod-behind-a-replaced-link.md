# A job is stale by its own `chmod` behind a link that was made afresh (open)

**Showed.** A link had been removed and made again since a snapshot. A task read through it with `--at` and set the mode of the file, and the job was stale. It is so too if a folder above has been replaced, or if the task opens a closed folder.

**Cause.** A job's own change counts only if every inode on the way is within reach at its start and at its end.

**Fix.** None has been tried. It came with [a fix for a wrong answer](own-chmod-hides-new-rights-behind-a-link-in-a-snapshot.md), which stays.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). This is not mended: the promise is narrower, and every job that read with `--at` gets "cannot tell".

**Test.** `a_job_that_read_in_a_snapshot_cannot_be_told_up_to_date_and_is_resumed_only_on_the_same_one`.

**Still open.** A narrower promise is no fix: nobody else has changed anything, and the job must be run again. [A script](../../bugs/open/job-is-stale-by-its-own-chmod-behind-a-replaced-link) shows it.

**Found by.** An independent test of the fixes to jobs and batch scripts.
