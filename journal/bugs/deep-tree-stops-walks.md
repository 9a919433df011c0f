# `mv` can nest a tree so deep that no walk reaches its bottom (open)

**Showed.** A user moved one tree, some 2,400 bytes of path deep, to the bottom of another. `du /` then failed.

**Cause.** As far as the symptom shows: a path's length is limited, a rename does not look at what lies below the folder that it moves, and walks go by whole paths.

**Fix.** None has been tried.

**Test.** `bugs/open/deep-tree-stops-walks`.

**Cost.** None.

**Attempt to break it.** None yet.
