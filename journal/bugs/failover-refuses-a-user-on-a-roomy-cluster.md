# A restart or a failover had a user refused for their snapshots, on a cluster with room

**Showed.** With 2.8 GiB free and one of four datanodes full, a user whose snapshots kept 24 MiB was refused while the other three restarted, and for a moment after a failover.

**Cause.** [The bound on what snapshots keep](snapshots-fill-the-disks-past-a-quota.md) took datanodes that were away, or had not reported yet, to have the same room as the rest.

**Fix.** It uses their last known room, as shedding does, and stops nobody while that is unknown.

**Cost.** That [let a user fill the rest](absent-datanode-lets-snapshots-fill-the-disks.md), so such a user now waits.

**Test.** `a_user_is_not_stopped_for_his_snapshots_while_the_datanodes_that_have_room_are_away`.

**Found by.** An independent test of the fixes to the namenodes.
