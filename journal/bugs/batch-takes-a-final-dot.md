# `batch` removed, and `mv` moved, a folder by a path that ends in a dot

**Showed.** A recursive `remove` of `/results/.` in `pactfs batch` removed the tree, and `pactfs mv /reads/. /moved` moved one. rm(1) and
rename(2) refuse. `e9bd3a6` did the same.

**Cause.** A path's parser took a final `/.` for a final slash, and [the earlier fix](rm-takes-a-final-dot.md) was in the arguments of `rm`
alone.

**Fix.** A path remembers its final dot, and the coordinator refuses to remove it, or to rename from or to it, whoever asks. fsspec's `rm`
and `mv` refuse before they expand such a path, or they would take its contents name by name. A job's `output`, which may be replaced,
cannot end so either.

**Test.** `nothing_is_removed_moved_or_replaced_by_a_path_that_ends_in_a_dot` and a new case of a mistaken spec were seen to fail without
the fix. Python has `test_nothing_is_removed_or_moved_by_a_path_that_ends_in_a_dot`. The reproduction now exits 0.

**Cost.** A path on the wire may end in `/.`.

**Attempt to break it.** An independent review gave such paths to seventeen command lines. None removed, moved or replaced anything.
`mkdir`, `cp -r` and `put -r` still make `/new` when given `/new/.`, where coreutils refuse. The Python test was seen to fail without either
half of the fix.

**Found by.** An independent attempt to break [an earlier fix](rm-takes-a-final-dot.md).
