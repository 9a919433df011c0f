# Moving in a large tree took a folder past its quota

**Showed.** A tree of 40,000 files was moved into a folder that may hold 20,000, and the move committed. It was refused if the tree had been counted before.

**Cause.** A move was judged by the 16,000 names or so that are counted at once. The rest were counted afterwards.

**Fix.** The tree is counted where it is, in the background, while the commit is put off. Counting more in the commit would stall all others, and a refusal would stop large jobs from publishing.
The rule that a full folder takes no uncounted tree is gone.

**Cost.** Such a move, or a job's publication, waits about 10 s for a million names. The tree stays counted even if the move is then refused.

**Test.** `a_large_tree_is_judged_whole_when_it_moves_below_a_quota`, and `a_tree_that_is_too_large_to_count_at_once_is_counted_before_it_moves_in`.

**Found by.** The design of [folders' totals](../folder-totals.md).
