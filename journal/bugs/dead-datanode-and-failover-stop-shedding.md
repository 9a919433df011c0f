# A dead datanode and a failover stop all shedding (open)

**Showed.** If the coordinator changes between a datanode's death and its being written off, full datanodes go on refusing writes, and no scheduled snapshot is shed. By reading, [the bound on what a user's snapshots keep](snapshots-fill-the-disks-past-a-quota.md) is off then too.

**Cause.** [Its room is recorded](one-dead-datanode-stops-all-shedding.md) only when it is written off, and the new coordinator has never heard it. To guess could delete snapshots for no need.

**Fix.** Recording each datanode's room whenever it has changed by a few percent has not been tried.

**Test.** [A script](../../bugs/open/dead-datanode-and-failover-stop-shedding).

**Found by.** An independent test of the fixes to backups.
