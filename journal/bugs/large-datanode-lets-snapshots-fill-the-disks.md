# One large datanode lifts the bound on a user's snapshots (open)

**Showed.** One datanode had 4 GiB and three had 160 MiB, all in service. A user with a quota of 16 MiB kept 228 MiB in snapshots and filled the three. Nobody could write.

**Cause.** `hoard_bounds` divides the sum of all free room by the number of copies. A block needs two datanodes, so room that only one has cannot be used.

**Fix.** None has been tried. No datanode, or machine, should count for more than the others can match.

**Test.** [A script](../../bugs/open/large-datanode-lets-snapshots-fill-the-disks).

**Found by.** An independent test of the fixes to snapshots' room.
