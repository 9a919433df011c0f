# One commit's truncations could keep the sequencer for as long as their user liked

**Showed.** It was found by reading, and not timed. To learn that a cut [needs a new era](scattered-file-cannot-be-truncated.md), a commit
counts 8,192 extents. It did so for each file, so truncating a thousand scattered files would scan eight million rows. A commit that was
then refused could be sent again and again.

**Cause.** Only the extents that a commit removed itself were charged to its allowance.

**Fix.** Finding a cut too long uses the allowance up. The commit's later truncations look at one extent each.

**Test.** `all_of_a_commits_truncations_share_one_allowance` was seen to fail without the fix.

**Cost.** In such a commit small files begin eras too, so their space comes back a little later.

**Attempt to break it.** An independent review cut three files of 50,000 to 98,000 pieces in one commit, two of them in the middle of a piece, and then wrote beyond each cut. No old byte came back.
The bound itself was only read.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
