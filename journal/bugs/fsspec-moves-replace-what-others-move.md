# One of a list of moves replaced a file that another was moving

**Showed.** `spec.mv(["link/f", "f"], ["new", "run/f"])`, with `link` leading to `run`, was not refused, and so replaced `run/f` before it had moved. Nor was
`mv(["done", "f"], ["new", "new/f"])`, which replaces `done/f`.

**Cause.** The check by real place assumed the order of the lists, but moves run in sorted order, and their own check went by spelling. Neither looked
inside a folder that is moved.

**Fix.** Moves are compared by real place, in any order. A target inside another move's target is refused if the moved folder has that name.

**Test.** `test_moves_never_replace_what_another_of_them_moves`, in `integrations/python/tests/test_places.py`. All three cases failed without the fix.

**Cost.** A move of several names makes more `stat` calls first.

**Attempt to break it.** An independent review ran about 1,400 random pairs of moves, and found [another way to lose a file](fsspec-move-lands-in-folder-that-is-moved.md), now fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
