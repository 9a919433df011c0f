# A dead datanode and a failover stopped all shedding

**Showed.** If the coordinator changed between a datanode's death and its being written off, full datanodes went on refusing writes, and no scheduled snapshot was shed.

**Cause.** [Its room was recorded](one-dead-datanode-stops-all-shedding.md) only when it was written off, and the new coordinator had never heard it. To guess could delete snapshots for no need.

**Fix.** A datanode's row always has its room. The free bytes are rounded up by a sixteenth, or a quarter of a block, and are written again when they pass that or fall as far. So the row errs towards room, which sheds nothing.
It counts only once the datanode is written off, as before: a cluster may have been stopped in order to enlarge its disks.

**Cost.** About ten commits each time that a disk's free room halves. After such a failover shedding waits for `repair_grace`. The room of a datanode that was last seen before format 7 is still unknown, until it is drained or forgotten.

**Test.** `a_full_datanode_that_dies_with_its_coordinator_does_not_stop_shedding`.

**Found by.** An independent test of the fixes to backups.
