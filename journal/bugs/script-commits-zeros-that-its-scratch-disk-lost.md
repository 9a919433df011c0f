# A script committed zeros that its scratch disk gave it

**Showed.** After one failed writeback, `sbatch --atomic` committed 17 MB of zeros from its `$TMPDIR` and succeeded. So did a task whose `$TMPDIR` was on another disk than its working folder. 0.6.0 does so too.

**Cause.** [The check for lost writes](scratch-write-error-publishes-zeros.md) asked only the disk of a task's working folder, and was not made for scripts.

**Fix.** Tasks and scripts share one check, of the two disks that are watched for being full. The supervisor opens the `TMPDIR`, since only it has the command's mounts.
An atomic script is requeued. An ordinary one is `FAILED`, even if it was preempted or met trouble, since the zeros may have committed and its next run might take them for finished work.

Asking every disk of the machine was rejected: each task would wait for a datanode's disks, and hang with any of them. So a scratch folder that the command picks for itself is not asked.

**Test.** `a_script_fails_if_its_disk_has_lost_a_write`, `an_atomic_script_does_not_commit_if_its_disk_has_lost_a_write`, and two for the disk of `TMPDIR` beside them.

**Cost.** Each script waits at its end for those disks to be synced, and keeps its cores meanwhile. One lost write fails every ordinary script that was running on that disk. It has not been timed.

**Tried since.** An independent test found that it [missed `scontrol requeue`](requeued-script-completes-on-zeros-that-its-disk-lost.md), which this record had claimed, and [caused one bug](script-fails-for-a-write-lost-before-it-began.md). Both are mended.
It also saw, once, a further cost. If the disk of `TMPDIR` is shut down, work that never touches it no longer succeeds there: each script is `FAILED`, and a task is interrupted again and again.

**Found by.** An independent test of the fixes to jobs and batch scripts.
