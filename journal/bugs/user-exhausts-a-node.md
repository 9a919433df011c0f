# One user can fill the disks past his quota, or exhaust a node's memory (open)

**Showed.** A user with a quota of 16 MiB wrote 8 MiB, took a snapshot and removed the file, over and over. Datanodes of 160 MiB were full within seconds, and another user's `put` was refused.
One user can also make a node use [2.5 GiB for each port](one-user-fills-a-nodes-memory.md), or [hold the namenodes' room](renewals-fill-namenode-disks.md). Those were not tried again.

**Cause.** Quotas do not count what snapshots keep. Memory is bounded for each user and port, whatever the machine has.

**Fix.** None has been built. These were weighed:

| option | what is against it |
|---|---|
| Refuse a further snapshot once its user has removed more than their quota since the first. | Scratch files that no snapshot saw would count. |
| Count each removed extent against the first and last of its owner's snapshots that see it. | It is exact, but a refusal can also stop that user's backups, and open transactions pin as much. |
| Count what any pin of a user's keeps in their usage. | Removing a file would no longer give its usage back, which is promised. |

**Test.** [A script](../../bugs/open/user-exhausts-a-node). It shows only the snapshots.

**Found by.** Independent reviews.
