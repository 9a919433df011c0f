# `rm -r /results/.` removed the folder

**Showed.** It exited 0, where rm(1) refuses. A script that removes each line of `find .` below a folder begins with that path.

**Cause.** A path's parser takes a final `/.` for a final slash.

**Fix.** `rm` refuses it as bad usage.

**Test.** `rm_refuses_a_path_that_ends_in_a_dot` failed without the fix, and passes with it.

**Cost.** None.

**Attempt to break it.** An independent review tried `/d/./`, `/d/.//.`, `/.`, `..`, several paths at once and `pactfs run`. All were
refused, and names such as `x.` and `...` can still be removed. But [`batch` and `mv` still took a final dot](batch-takes-a-final-dot.md).

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
