# A job that writes outside its output on a mount is never up to date (open)

**Showed.** Nobody else did anything, and `job run` said that it cannot tell.

**Cause.** A job is [judged by versions](../up-to-date-by-version.md), and on a mount every write looks its name up first. So the job has changed what it read.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/job-that-writes-on-a-mount-is-never-up-to-date), which is expected to fail.

**Found by.** [An independent review](../reviews/slow-workers-0.8.0.md).
