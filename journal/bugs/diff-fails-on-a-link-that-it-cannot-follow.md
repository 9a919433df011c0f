# `snapshot diff` failed on a link that loops

**Showed.** It exited 1, where release 0.4.0 reported the link's change.

**Cause.** [Following PATH](diff-of-linked-folder-shows-nothing.md) fell back to the link only if that dangled.

**Fix.** It also does if the link loops. If it leads through a closed folder, the link is compared and that folder counts as left out.

**Cost.** None.

**Test.** `a_link_that_loops_is_compared_itself`.

**Found by.** An independent test of the fixes to backups and snapshots.

**A path below such a link** still failed. It now counts as missing from that snapshot, and the test has that case.
