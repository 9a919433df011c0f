# A drained datanode that still ran stopped shedding

**Showed.** One of four equal datanodes was drained and left running. The others had 2% free and refused an 8 MiB file. A scheduled snapshot that kept 40% of their bytes was not shed.

**Cause.** A drained datanode's room counted as free.

**Fix.** It no longer counts.

**Cost.** None.

**Test.** `room_counts_only_where_blocks_can_have_it`, which failed before.

**Found by.** An independent test of the fixes to snapshots' room.
