# fsspec's `put`, `get`, `copy`, `mv` and `rm` lost files that were not named

**Showed.** `put(Path("run"), target, recursive=True)` flattened the tree, so that files of one name replaced each other. So did a list of folders.
`mv("run[1]", "done/")` spilled the folder's files over those in `done`, as did a pattern that matched one folder. `rm("*/", recursive=True)` removed
files as well as folders. `mv([a], ["done/"])` made a file called `done`, which the next such move would replace. The plain `mv(a, "done/")` was
right.

**Cause.** fsspec works out targets from the type and the spelling of its arguments, and drops a final slash.

**Fix.** One function of ours pairs sources with targets for all four calls. Folders keep their shape, two files for one target are refused, and a
final slash never names a file. fsspec's own tests demand that a pattern's only match be spilled, so that is refused only where it would replace a
file. `pipe` and URLs lose their slash before they reach us.

**Test.** `integrations/python/tests/test_places.py`. Its cases failed without the fix, but for the plain `mv` and `mv` of a `Path` or a list. The pattern with
several matches and the two refusals of a spill were written afterwards, in place of cases with one match that had failed.

**Cost.** A folder in a list now arrives as a folder, unlike on fsspec's other filesystems. A copy by a pattern that matches one folder cannot be
repeated over its own result.

**Attempt to break it.** An independent review tried 13 more calls on a real cluster: lists with equal names, swaps, chains, patterns, brackets,
`Path`s and a move into itself. None lost a file that it had not named. `copy` with two lists that name one target twice is not refused, and one copy
wins.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
