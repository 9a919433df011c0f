# Scheduled snapshots are shed for bytes that compress to nothing (open)

**Showed.** On full disks a scheduled snapshot can be deleted for almost no gain, if what it keeps compresses well.

**Cause.** The gain is counted before compression.

**Fix.** None was tried. The namenodes do not know a block's stored size.

**Cost.** None.

**Test.** `bugs/open/snapshots-are-shed-for-compressed-bytes`.

**Found by.** An independent test of the fixes to backups and snapshots.
