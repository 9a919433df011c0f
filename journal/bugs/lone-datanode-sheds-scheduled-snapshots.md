# A nearly empty cluster shed its scheduled snapshots

**Showed.** One of two datanodes died and was forgotten. The other had 89 GiB free, and the coordinator deleted a scheduled snapshot for lack of room.

**Cause.** The [bound on usable room](large-datanode-lets-snapshots-fill-the-disks.md) leaves out the roomiest place. With one place left that is all the room. Draining all machines but one did the same. No release had this.

**Fix.** While the datanodes that are not drained could not take a block however empty they were, shedding goes by their plain free bytes.

**Cost.** None.

**Test.** `the_last_machine_that_is_not_drained_is_not_taken_for_full`, which failed before.

**Found by.** An independent test of the fixes to the core.
