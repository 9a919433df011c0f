# `forget` let go of a datanode whose unmounted disk had a block's last copy, if it had been drained since

**Showed.** All the holders of a block came back with empty folders. One was drained, which had nothing to move, and was then forgotten without `--force`, though the block was missing.
So was one that had been written off before it came back empty. Both were shown with the keeper's scripted datanodes.

**Cause.** A drained datanode was spared the look at every block. That copies had left its rows without being deleted was noted only while it was written off, and forgotten when it came back.

**Fix.** That is noted for a copy that it reports missing too, and is never forgotten.

**Test.** The keeper's `a_datanode_that_came_back_empty_is_not_forgotten_for_having_been_drained_since` and `a_datanode_that_was_written_off_is_not_forgotten_for_…`. Both failed without the fix.

**Cost.** To forget a datanode that has ever lost a copy, had its disk replaced or been written off takes a look at every block, and `--force` while any block is missing. No format changed.

**Attempt to break it.** An independent review started both holders of a block on empty folders, on real processes under load, and drained one. `forget` refused, and again after a failover, and after a restart and a second drain.
Once the disks were back it agreed without `--force`, as it did for datanodes whose disks had been replaced. By reading, the only other way in which a copy leaves the rows is an order to delete it or its replacement.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
