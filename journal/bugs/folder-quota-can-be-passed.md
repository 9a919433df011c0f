# Moving in a large tree takes a folder past its quota (open)

**Showed.** A tree of 40,000 files was moved into a folder that may hold 20,000, and the move committed. It was refused if the tree had been counted before.

**Cause.** A move is judged by the 16,000 names or so that are counted at once. The rest are counted in the background.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/folder-quota-can-be-passed).

**Found by.** The design of [folders' totals](../folder-totals.md).
