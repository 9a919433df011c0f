# Removing part of a kept tree gave a closed file away in a snapshot, and refused an open one

**Showed.** In an independent review, on a real cluster. A task removed a tree and its job failed. When the user then removed two files from what was
kept, a colleague could read in a snapshot the one that had been moved to a private folder, and was refused the one that had always been open.

**Cause.** What is in a removed tree gets its fate when upkeep takes that tree apart. A name that was removed from a kept tree got none, so its file was
judged by an older removal, or by nothing. Also, a folder's fate was cleared after a commit's removals whichever had come first, so
a transaction that brought a tree back and removed it again left none.

**Fix.** Such a name now shares the fate of the kept tree above it, as it would if upkeep came to it. Removals and returns are applied in their order.

**Test.** `what_is_removed_from_a_kept_tree_is_still_judged_as_when_that_tree_was_removed` and
`a_tree_may_be_removed_and_brought_back_in_either_order_by_one_transaction` were seen to fail without the fix, and so was `racing_links.rs`. The same
commands now give both answers as they were before the removal.

**Cost.** While there are snapshots, such a removal writes one more row. A `chmod` within a kept tree still counts, as if it had come before the removal.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it and reran its tests, and found nothing.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
