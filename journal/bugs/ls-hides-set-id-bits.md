# `ls -l` and `stat` showed mode 2750 as `drwxr-x---`

**Showed.** An independent review of the unreleased work met it while setting up a shared folder.

**Cause.** Only the nine ordinary bits were printed.

**Fix.** They show `s` and `t` as `ls` does.

**Test.** `ls_shows_the_set_id_and_sticky_bits` failed without the fix, and passes with it.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix and its test.

**Found by.** An independent review.
