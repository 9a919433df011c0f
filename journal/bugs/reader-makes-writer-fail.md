# A reader made another process's write fail

**Showed.** After some process had sent or mapped a file, a write at its end through a descriptor that could also read failed with `ETXTBSY`.

**Cause.** The mount refused to let a node grow past a padded page.

**Fix.** The write drops that page instead, before it is answered.

**Test.** `mount::coherence::one_who_only_reads_makes_no_writer_fail` failed on the program before the fix, and passes now. The reproduction exits 0.

**Cost.** As for [write-at-end-overwrites-append](write-at-end-overwrites-append.md).

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) on two mounts, with
and without faults, found no way back to this bug.

**Found by.** The independent reviews of `e9bd3a6`.
