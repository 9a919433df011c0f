# A rollback that no running datanode can tell of raises no alarm (open)

**Showed.** Every namenode was restored from a copy that lacked only a `mkdir` of the last half second. No alarm told of it. That takes more lost disks than the guarantees assume.
The same holds for a commit whose datanodes are all down at the start, or all failed between storing its block and hearing of its commit.

**Cause.** Every disk that runs is then as it would be had that commit never been made, and in that case the cluster must serve.

**Fix.** [Commits of new blocks](last-blocks-are-deleted-after-a-rollback.md) now leave a mark. To close the rest, every commit would have to wait for a sync on more than half of the datanodes, or every cold start for all of them.
Then `rm` would fail on a cluster whose datanodes are down, or one dead disk would stop every start. Both break promises that hold within the assumptions, for the sake of a case outside them.
A part is left to try: a commit with no blocks could leave the same mark on any live datanodes, and go on if none answers. That would mend the script's case. Each `mkdir` would then cost a connection to a datanode, and its fsync.

**Test.** [A script](../../bugs/open/rollback-that-no-datanode-heard-of).

**Found by.** The design of [witnesses](../witnesses.md).
