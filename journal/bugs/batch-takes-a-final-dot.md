# `batch` removes, and `mv` moves, a folder by a path that ends in a dot

**Showed.** A recursive `remove` of `/results/.` in `pactfs batch` removed the tree, and `pactfs mv /reads/. /moved` moved one. rm(1) and
rename(2) refuse. `e9bd3a6` did the same.

**Cause.** A path's parser takes a final `/.` for a final slash, and [the earlier fix](rm-takes-a-final-dot.md) is in the arguments of `rm`
alone. By reading, the libraries use the same parser.

**Fix.** None has been tried. A path would have to remember its final dot, so that the coordinator can refuse it for every caller.

**Test.** `bugs/open/batch-takes-a-final-dot` exits 1.

**Cost.** None.

**Attempt to break it.** None yet.
