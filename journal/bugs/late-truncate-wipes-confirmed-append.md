# `O_TRUNC` wiped what others appended after the open

**Showed.** An append that another mount had confirmed after `open(O_TRUNC)` returned was gone up to 5 s later.

**Cause.** The truncation only joined the file's uncommitted writes.

**Fix.** It commits within `open`.

**Test.** `mount::durability::a_truncating_open_wipes_nothing_that_is_appended_after_it` failed on the program before the fix, and passes now. The
reproduction exits 0.

**Cost.** One more commit for each rewrite of a file. Other mounts see the file empty until its new bytes commit, as on a disk.

**Attempt to break it.** An independent review's [random calls](../reviews/mount-fixes.md) lost nothing, but found that the fix [left the opener without a
snapshot](truncating-reader-gets-estale.md). That is fixed.

**Found by.** The independent reviews of `e9bd3a6`.
