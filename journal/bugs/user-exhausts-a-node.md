# Users can exhaust a small node's memory for connections (open)

**Showed.** One user can make a node use [2.5 GiB for each port](one-user-fills-a-nodes-memory.md).
Filling [the datanodes through snapshots](snapshots-fill-the-disks-past-a-quota.md), and stopping others by [filling the namenodes](one-user-fills-the-namenodes-for-all.md), are fixed. Two users together can still do the first, if one takes snapshots of what the other overwrites.

**Cause.** Memory is bounded for each user and port, whatever the machine has.

**At first** no fix was built. The bound would have to follow the machine's memory, and be shared among the users.

**Mended.** All users share a quarter of the memory that the process may take, by its machine, its cgroups and its resource limits. A user's share may grow only to what is then left.
That is the dynamic threshold of Choudhury and Hahne. It needs no eviction, and k users who take all that they can leave a part in k + 1 for the next. Closing the largest holder's connections would be fairer, but needs a list of them on the path of every frame.
At first a resource limit counted whole. The test failed once the pool of buffers reserved 4 GiB of address space, so only what such a limit leaves now counts.
The snapshots have [a record of their own](two-users-fill-the-disks.md).

**Test.** `unfinished_frames_of_many_users_do_not_stop_a_node_with_little_memory`.

**Still open.** With the least budget, about 14 full shares leave no room for a new connection. One user cannot do that, but a few together can. It has no test. It takes forged clients.

**Found by.** Independent reviews.
