# A drained datanode that still ran lifted the bound on a user's snapshots

**Showed.** A datanode that was larger than the rest was drained, and left running. A user with a quota of 16 MiB filled the others through his snapshots, and nobody could write.

**Cause.** The bound counted the room of every datanode that reported, whether or not it took copies.

**Fix.** It counts the room of those that placement may choose, by placement's own rule. One that is in maintenance, hangs or disputes its rack may bring its room back, so a user who would then fit waits.
One that is drained or read-only is waited for only [while nobody can write](datanode-outage-refuses-a-user-with-snapshots.md).

**Cost.** A user whose pins keep more than both their quota and half of the other datanodes' room waits out a maintenance.
Shedding still counts a drained datanode's room, by reading, so full disks may keep scheduled snapshots until it is stopped. We left that, since a drain can be undone and a deletion cannot.

**Test.** `snapshots_do_not_let_a_user_fill_the_datanodes_while_a_larger_one_is_away` now drains it too.

**Found by.** An independent test of the fixes to snapshots' room.
