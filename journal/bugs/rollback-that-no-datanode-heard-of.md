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
It found no promise that `rm` works with the datanodes down, and a majority of three or five named witnesses, or of arbiters with disks, would serve both commits and cold starts. So this can be fixed at a cost, and that has not been attempted.

**Test.** [A script](../../bugs/open/rollback-that-no-datanode-heard-of).

**Found by.** The design of [witnesses](../witnesses.md).
