# Scheduled snapshots were shed for bytes that a reader kept

**Showed.** On full disks they went, and a slow `cat` still held the room.

**Cause.** Only named snapshots counted as keeping a block.

**Fix.** Every pin does.

**Cost.** None.

**Test.** `none_is_shed_for_bytes_that_a_reader_keeps`.

**Found by.** An independent test of the fixes to backups and snapshots.
