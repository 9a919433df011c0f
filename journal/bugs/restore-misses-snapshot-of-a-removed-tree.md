# A restore's search for losses missed a snapshot of a removed tree

**Showed.** In a scripted test, a tree was removed after a snapshot, and its block was lost before the tree had been taken apart. The search named neither a file nor the snapshot.

**Cause.** The tree's extents still counted as live, so the block was left to the search of files, which found no path to it.

**Fix.** If a lost block has live extents, the search waits for deferred work to end, and then looks at the snapshots in any case.

**Cost.** A restore that has lost files may wait for a large removal, and reads the superseded versions once. One that has lost nothing does neither.

**Test.** `the_search_for_losses_names_a_snapshot_of_a_tree_that_is_not_yet_taken_apart`.

**Found by.** [A trial of leads](../reviews/blocks-leads.md) from independent readings of the code.
