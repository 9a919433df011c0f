# One user could fill the disks past his quota, through snapshots

**Showed.** A user with a quota of 16 MiB wrote 8 MiB, took a snapshot and removed the file, over and over. Datanodes of 160 MiB were full within seconds, and another user's `put` was refused.

**Cause.** Quotas do not count what snapshots keep.

**Fix.** A user gets no tickets while their own pins keep more of their removed bytes than both their quota and half of the datanodes' free room. That covers open transactions and jobs too. Others' pins do not count. At first they did, and an independent test of the fix had one user's snapshots stop another's writes for a week.
Nothing is counted until so much is pinned in all, so a cluster with room is as it was.

| other options | what is against them |
|---|---|
| Refuse further snapshots. | It stops that user's backups, and open transactions pin as much. |
| Count what pins keep in the usage. | Removing a file would no longer give its usage back, which is promised. |

**Cost.** While so much is pinned, counting takes up to a tenth of a thread. What others' snapshots keep of a user's files is not bounded, so two users together can still fill the disks. A datanode that is down counts with [the room that it last had](failover-refuses-a-user-on-a-roomy-cluster.md). At first it suspended the rule, which an independent test of the fix showed to undo it.

**Test.** `snapshots_do_not_let_a_user_fill_the_datanodes_past_his_quota`.

**Found by.** Independent reviews.
