# `export` exits 1 after it has made folders (open)

**Showed.** An export that could not read its source made its destination and the folders above it, left them, and exited 1.

**Cause.** What `open_or_make` makes is not counted as a change.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/export-exits-1-after-making-folders).

**Found by.** An independent test of the fixes to copies.
