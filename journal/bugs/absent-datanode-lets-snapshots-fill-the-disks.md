# An absent datanode lifts the bound on a user's snapshots (open)

**Showed.** A user with a quota of 16 MiB kept 144 MiB in snapshots, and filled all live datanodes. One datanode that was larger than the rest was dead, or the cluster had been started without one.

**Cause.** The bound counts an absent datanode's last room for ever, and is off while that is unknown.

**Fix.** Guessing the room [refused users on a roomy cluster](failover-refuses-a-user-on-a-roomy-cluster.md). Counting none for a datanode that has been written off has not been tried.

**Test.** [A script](../../bugs/open/absent-datanode-lets-snapshots-fill-the-disks).

**Found by.** An independent test of the last mends of 0.7.0.
