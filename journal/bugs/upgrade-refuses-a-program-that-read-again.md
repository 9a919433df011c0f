# After making its lock exclusive, a program cannot overwrite new bytes that it has read (open)

**Showed.** A program held a shared lock while another mount appended under one. It made its lock exclusive, read the new bytes, and got `ESTALE` when it emptied the file. 0.5.0 ran it.

**Cause.** The guard against [undoing an unseen write](lock-on-one-byte-lets-the-rest-be-reloaded.md) does not know what has been read since the lock was converted.

**Fix.** None has been tried. That guard is kept, since a lost write is worse than a refused one.

**Test.** [A script](../../bugs/open/upgrade-refuses-a-program-that-read-again).

**Found by.** An independent test of the mends to the mount.
