# One user can exhaust a small node's memory (open)

**Showed.** One user can make a node use [2.5 GiB for each port](one-user-fills-a-nodes-memory.md).
Filling [the datanodes through snapshots](snapshots-fill-the-disks-past-a-quota.md), and stopping others by [filling the namenodes](one-user-fills-the-namenodes-for-all.md), are fixed. Two users together can still do the first, if one takes snapshots of what the other overwrites.

**Cause.** Memory is bounded for each user and port, whatever the machine has.

**Fix.** None has been built. The bound would have to follow the machine's memory, and be shared among the users.

**Test.** [A script](../../bugs/open/user-exhausts-a-node), in which unfinished frames stop a datanode that has 512 MiB to spare. It does not try snapshots.

**Found by.** Independent reviews.
