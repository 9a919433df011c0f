# `sendfile` gave zeros after a file was cut and grew again

**Showed.** After another mount had truncated and extended a log, or after an `ftruncate` that changed nothing, `sendfile` gave zeros that the file
never held.

**Cause.** The mount's record of whether a node had a padded page went wrong at a truncation, so the size rose with that page still cached.

**Fix.** The mount no longer tracks padding. If a file may have any pages, those from the old end are dropped before the size is raised, and all are
dropped after any change.

**Test.** `mount::coherence::a_file_that_is_cut_and_grows_again_is_sent_without_zeros` failed on the program before the fix, and passes now. The
reproduction exits 0.

**Cost.** As for [write-at-end-overwrites-append](write-at-end-overwrites-append.md).

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) on two mounts, with
and without faults, found no way back to this bug.

**Found by.** The independent reviews of `e9bd3a6`.
