# A rollback that no running datanode can tell of raises no alarm (open)

**Showed.** Every namenode was restored from a copy that lacked only the last commit, made within half a second of a power cut. Its block was deleted once its session had expired. That takes more lost disks than the guarantees assume.
The older rows also serve if half of the datanodes missed the newer commits, and only those are started.

**Cause.** Every disk that runs is then byte for byte as it would be if the writer had died just before its commit. In that case the block must be reclaimed, and the cluster must serve.

**Fix.** None. It is what [an earlier fix](rollback-goes-unnoticed.md) left. No rule at the start can tell the two cases apart, so the evidence must be written before the commit is confirmed.
A datanode would have to sync [each commit's mark](../witnesses.md#what-marks-could-not-see), and a commit would then wait for a hard disk, and for any datanode that is paused. That has not been built.

**Test.** [A script](../../bugs/open/last-blocks-are-deleted-after-a-rollback).

**Found by.** The design of [witnesses](../witnesses.md).
