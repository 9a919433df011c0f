# One bad sector in a segment's table leaks the whole segment (open)

**Showed.** One page of a segment's table could not be read. The datanode stopped, and was restarted. The segment still held 25 MiB 35 s after the only file had been removed, and neither `fsck` nor `status` told of it. A segment can have 4 GiB.

**Cause.** By reading, `Segments::recover` goes on after a failed read of a table, and nothing records, retries or removes that segment.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/bad-sector-leaks-its-whole-segment).

**Found by.** An independent test of the core, on failing disks.
