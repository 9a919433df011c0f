# Two mounts that update a file with no lock overwrite each other (open)

**Showed.** Each read a counter, wrote it back and synced it. Both succeeded, and one increment was lost. A local disk does the same. 0.7.0 gave the second `EBUSY` or `ESTALE`.

**Cause.** A [live node](../live-inode.md) moves on to the newest version, whatever its descriptors have read.

**Fix.** None. An error once bytes that it has read have changed [would fail every program that polls a shared counter](open-file-mixes-two-versions.md).

**Test.** [A script](../../bugs/open/unlocked-writers-overwrite), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
