# Release 0.4.0 cannot restore everything from a point that has jobs' kept files

**Showed.** Its `backup restore TARGET` exits 1 with "/.pactfs exists already", even before the upgrade is finalized. Nothing is lost: it restores the point to another name or tree by tree, and 0.5.0 restores it whole.

**Cause.** [Points now hold `/.pactfs/removed`](backup-has-neither-input-nor-output-of-a-job.md), and 0.4.0 publishes every top name as it is.

**Fix.** None was tried. Leaving those files out until the upgrade is finalized would bring the loss back for that time. Any other name that 0.4.0 accepts could also be a user's.

**Cost.** None.

**Test.** None, since it takes the program of 0.4.0.

**Ended.** Release 0.8.0 refuses every earlier program, so the restore is made by one that knows those files.

**Found by.** An independent test of the fixes to backups and snapshots.
