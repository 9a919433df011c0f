# Blank namenodes made a new filesystem at once, if the cluster had been set up with no datanodes

**Showed.** By reading, as what [an earlier fix](empty-restart-makes-new-filesystem.md) left. Adding a datanode changes no file that a namenode has been given, so it may still say that there are none.

**Cause.** Having heard all of none, they did not wait for those that were running.

**Fix.** Such a namenode proposes no view of blank disks in its first 3 s. A running datanode speaks twice a second.

**Test.** `namenodes_that_were_told_of_no_datanodes_give_any_that_run_time_to_speak` in `commit/src/founding.rs`, which failed without the fix. On real processes it was a race, which the datanodes won in one trial without the fix too.

**Cost.** The first start of a cluster with no datanodes takes 3 s.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it. A datanode that is silent for those 3 s still went unheard. Now [adding one says to hand out files that name it](silent-datanodes-go-unheard.md).

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
