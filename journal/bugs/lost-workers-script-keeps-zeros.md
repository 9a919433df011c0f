# A lost worker's script keeps the zeros of a lost write (open)

**Showed.** An ordinary script whose disk had lost a write saved a checkpoint. Its worker was killed and started again. The next run copied the checkpoint, half of it zeros, and the job was `COMPLETED`.

**Cause.** Nobody asks the disks after a run whose worker is lost, or that ran out of time or memory. The next run hears of the loss only if it is on the same disk, and nothing has synced that meanwhile.
The same test showed it for a script that calls `scontrol requeue` from its trap for the time limit. Both showed with a change that synced before each start, which was [undone](script-fails-for-a-write-lost-before-it-began.md).

**Fix.** None was tried. The disks could be asked after every verdict, but not on a worker that has died.

**Test.** [A script](../../bugs/open/lost-workers-script-keeps-zeros).

**Found by.** An independent test of the fixes to scratch disks.
