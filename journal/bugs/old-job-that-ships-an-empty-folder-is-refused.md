# An unchanged job of 0.6.0's that ships an empty folder was "a different job"

**Showed.** After an upgrade, `job run` refused a job that ships a git checkout, and could not join it while it ran. Workers of 0.6.0 showed tasks a stray hidden file.

**Cause.** [The entries for empty folders](shipped-folder-loses-empty-folders-and-names.md) changed the job's digest, and were shipped in any format.

**Fix.** Before format 7 the scheduler leaves them out. A job that was made so is matched without them afterwards too.
A later job has a digest of another form, so that a new empty folder does make it a different job.

**Test.** `a_job_from_before_empty_folders_were_shipped_is_the_same_job_afterwards`.

**Cost.** Empty folders arrive only once the upgrade is finalized. A scheduler of 0.6.0 does not leave them out, so upgrade the schedulers before the clients that submit such jobs.

**Found by.** An independent test of the fixes to jobs and batch scripts.
