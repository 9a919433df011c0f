# A job misses rights in a snapshot that change between two reads of one task

**Showed.** A task looked at a file with `--at`, another closed it, the task's read was refused, and the other opened it again. The job was up to date.

**Cause.** A path's rights are probed only before a task first uses it.

**Fix.** None has been tried. Probing before each use would still leave a gap, so the answers themselves should be recorded.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). One that read with `--at` gets "cannot tell".

**Test.** `a_job_that_read_in_a_snapshot_cannot_be_told_up_to_date_and_is_resumed_only_on_the_same_one`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
