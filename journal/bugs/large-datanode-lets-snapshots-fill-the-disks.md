# One large datanode lifted the bound on a user's snapshots

**Showed.** One datanode had 4 GiB and three had 160 MiB. A user with a quota of 16 MiB kept 228 MiB in snapshots and filled the three. Nobody could write.

**Cause.** All free room was added up. A block needs two machines, so room that only one has cannot be used.

**Fix.** Files are taken to have no more room than all machines but the roomiest have free, in that bound and in shedding.
Our first rule let the roomiest count for no more than the rest together. Two older tests showed that it stopped users too soon, and blamed one while only one of three roomy datanodes had returned from an outage.

**Cost.** On such a cluster the bound comes sooner.

**Test.** `room_counts_only_where_blocks_can_have_it`, which failed before.

**Found by.** An independent test of the fixes to snapshots' room.
