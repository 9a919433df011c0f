# A lost worker's script keeps the zeros of a lost write (open)

**Showed.** An ordinary script whose disk had lost a write saved a checkpoint. Its worker was killed and started again. The next run copied the checkpoint, half of it zeros, and the job was `COMPLETED`.

**Cause.** Nobody asks the disks after a run whose worker is lost, or that ran out of time or memory. The next run hears of the loss only if it is on the same disk, and nothing has synced that meanwhile.
The same test showed it for a script that calls `scontrol requeue` from its trap for the time limit. Both showed with a change that synced before each start, which was [undone](script-fails-for-a-write-lost-before-it-began.md).

**Fix.** [A probe](../asking-without-flushing.md) makes asking so cheap that an ordinary script asks before each of its commits. After a loss nothing more commits, and the script is killed and `FAILED`. So there are no zeros for a later run to find. A client library with a key of its own does not commit through the worker, and is stopped only at the next commit that does.

**Test.** `a_script_commits_nothing_after_its_disk_has_lost_a_write`.

**Still open.** Through a client with a key of its own the zeros still commit, and the next run takes them for finished work. [A script](../../bugs/open/lost-workers-script-keeps-zeros) shows it.

**Found by.** An independent test of the fixes to scratch disks.
