# A rollback that no running datanode can tell of raises no alarm (open)

**Showed.** Every namenode was restored from a copy that lacked only a `mkdir` of the last half second. No alarm told of it. That takes more lost disks than the guarantees assume.
The same holds for a commit whose datanodes are all down at the start, or all failed between storing its block and hearing of its commit.

**Cause.** Every disk that runs is then as it would be had that commit never been made, and in that case the cluster must serve.

**Fix.** [Commits of new blocks](last-blocks-are-deleted-after-a-rollback.md) now leave a mark. For the rest there is none, unless a commit with no blocks is to wait for datanodes.

Take two runs that are alike until the namenodes' disks are copied, block by block. In the first the power then fails. In the second a `mkdir` is confirmed, the power fails, and the copies are put back.
Suppose that the confirmation need not wait for any disk but the namenodes'. Then in the second run the power may fail before any other disk has changed, and both runs start again from the same bytes on every disk.
The first is an ordinary power cut, after which the cluster must serve with no alarm. So the second does too. Arbiters have no disks, and clients die with the power.

So each commit would have to wait for a sync on some datanode, and fail while none answers. For a start that lacks some datanodes the same argument applies to those that run: every set that a commit may wait for must meet every set that a cold start may.
A cold start waits for half, so a commit would need more than half. Then `rm` would fail on a cluster whose datanodes are down. If a cold start waited for all, one dead disk would stop it. Both break promises that hold within the assumptions, for the sake of a case outside them.

None of these was built:

| partial option | what is against it |
|---|---|
| Wait for a mark on any live datanode, and go on if none answers. | It mends the script's case. But each `mkdir` then costs a datanode's fsync, and 2 s while those that it asks are silent. Metadata would be as slow as the datanodes' disks. |
| Send that mark, and do not wait. | It shortens the half second to one fsync, and by the argument above cannot close it. Every datanode that is asked would sync all the time. |
| Have datanodes sync beforehand that commits may follow. | That is on their disks in the first run too, so every power cut would raise the alarm. |
| Notice that a namenode's files are copies, by their inodes and times of birth. | It misses a disk's snapshot. It also raises the alarm when folders are moved to new disks, or the newer ones are copied back, where nothing is lost. |

An independent reading accepted that argument, but not its conclusion. It shows that a commit must wait for some other disk, and not that no fix is possible.
It found no promise that `rm` works with the datanodes down, and a majority of three or five named witnesses, or of arbiters with disks, would serve both commits and cold starts. So this can be fixed at a cost. We then worked that through on paper, and built nothing:

1. Three datanodes are named as witnesses. A batch is confirmed only once two have synced its mark, and a cold start serves only once two have reported. Any two pairs meet, so the script's `mkdir` raises the alarm.
2. The list of witnesses cannot be a mere row, since the older rows name the older list. Two of the old witnesses must sync each new list before it counts, and a cold start must follow that chain.
3. So a list that has lost two can never be replaced safely. Two dead disks among thousands would stop every commit until an operator gave up the evidence, where repair now goes on alone. Five witnesses move that to three disks.
4. The commits that register, forget or replace a datanode must pass without witnesses, or a cluster could neither start nor heal. Their rollback stays unseen.

It needs a new record on datanodes, a call from the coordinator to them, and a hard disk's fsync in each batch. Arbiters cannot serve instead: there are two, so waiting for both stops commits at one death, and waiting for either stops a cold start at one.
The messages that exist are not enough. A client gets a commit's mark only with receipts, and leaves it only with their datanodes. Holding each answer until a report quotes its mark would add up to two heartbeats to every `mkdir`.

**Test.** [A script](../../bugs/open/rollback-that-no-datanode-heard-of).

**Found by.** The design of [witnesses](../witnesses.md).
