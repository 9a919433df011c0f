# A disk that hangs as it opens can keep its replacement out (open)

**Showed.** A rescued copy of a disk that had hung after its first read was never served. If the whole mount hangs, no new disk is served there.

**Cause.** The hung thread keeps the listener of that disk's name. The look at a mount point has no time limit.

**Fix.** Only a hang in the first read has been mended.

**Test.** [A script](../../bugs/open/hung-open-keeps-its-own-disk-out).

**Found by.** An independent test of the fixes to backups and disks.
