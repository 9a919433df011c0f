# `forget` let go of a datanode whose unmounted disk had a block's last copy

**Showed.** All the holders of a block came back with empty folders, as when their disks are not mounted. One was stopped, and was forgotten without `--force`, though it had not been drained and the block was missing.

**Cause.** The look at every block was spared for any datanode of which no copy was listed or had been dropped while it was away.

**Fix.** It is spared only for one that was drained, as the runbook says.

**Test.** The keeper's `a_datanode_that_came_back_empty_is_not_forgotten_while_a_block_is_missing`. It failed without the fix.

**Cost.** To forget an empty datanode that was not drained takes a look at every block.

**Attempt to break it.** An independent review drained the empty datanode first, and [it was forgotten as before](forget-passes-drained-unmounted-disk.md).

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
