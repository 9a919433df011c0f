# A task is blamed for a write that its disk lost (open)

**Showed.** The disk of a working folder lost a write. The task noticed by a checksum and exited 1, and with `max_attempts = 1` the job failed, as in 0.6.0.

**Cause.** [The disk is asked](scratch-write-error-publishes-zeros.md) only before a commit.

**Fix.** None has been tried. It must be asked after a failure too.

**Test.** [A script](../../bugs/open/task-is-blamed-for-a-write-that-its-disk-lost).

**Found by.** An independent test of the fixes to jobs and batch scripts.
