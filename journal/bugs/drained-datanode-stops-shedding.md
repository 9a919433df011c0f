# A drained datanode that still runs stops shedding (open)

**Showed.** One of four equal datanodes was drained and left running. The others had 2% free and refused an 8 MiB file. A scheduled snapshot that kept 40% of their bytes was not shed until the drained one was stopped and forgotten.

**Cause.** `shortage` uses `space_with_absent`, which counts a drained datanode's room as free.

**Fix.** None has been tried. Only the room of datanodes that stay should count.

**Test.** [A script](../../bugs/open/drained-datanode-stops-shedding).

**Found by.** An independent test of the fixes to snapshots' room.
