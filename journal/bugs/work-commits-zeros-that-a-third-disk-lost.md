# Work commits zeros that a third disk gave it (open)

**Showed.** A script exported a `TMPDIR` of its own, on a disk that then failed one writeback. It read back 17 MB of zeros, committed them and succeeded. So did an atomic script and a job's task.
When the task's worker had that `TMPDIR`, the task was run again and its output was right.

**Cause.** [The check for lost writes](script-commits-zeros-that-its-scratch-disk-lost.md) asks two disks: that of the working folder or home, and that of the `TMPDIR` which the command was given.
Any other is passed over, as is `/tmp` if it is on neither.

**Fix.** None has been written. Asking every disk of the machine was rejected, since each task would wait for a datanode's disks, and hang with any of them. The worker does not know which others a command has written to.
[Three other ways](../asking-without-flushing.md#a-third-disk-is-still-not-asked) were weighed.

**Test.** [A script](../../bugs/open/work-commits-zeros-that-a-third-disk-lost).

**Found by.** A review of that check's fix.
