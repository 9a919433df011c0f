# A task was blamed for a write that its disk lost

**Showed.** The disk of a working folder lost a write. The task noticed by a checksum and exited 1, and with `max_attempts = 1` the job failed, as in 0.6.0.

**Cause.** [The disk was asked](scratch-write-error-publishes-zeros.md) only before a commit.

**Fix.** It is asked after a failure too, for tasks and for atomic scripts. That wait ends after 30 s, since a task may have timed out on a disk that hangs.

**Test.** `a_task_that_fails_after_its_disk_has_lost_a_write_is_not_blamed` and `an_atomic_script_that_fails_after_a_lost_write_is_not_blamed`.

**Cost.** The failure of a task that has written files is reported once its disks have been synced.

**Tried since.** An independent test found bugs only in [the scripts' half of this change](script-commits-zeros-that-its-scratch-disk-lost.md), and one cost that tasks share.

**Found by.** An independent test of the fixes to jobs and batch scripts.
