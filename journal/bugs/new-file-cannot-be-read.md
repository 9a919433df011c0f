# A new file could not be read if another mount removed it at once

**Showed.** `open` with `O_CREAT` succeeded and the first `read` failed with `ESTALE`, 8 times in about 11,600.

**Cause.** The fix of [`one-open-makes-two-files`](one-open-makes-two-files.md) gave a descriptor that had no snapshot to read.

**Fix.** Such a file reads as empty, which it was.

**Test.** `mount::moved_folders::a_new_file_that_another_takes_at_once_reads_as_empty`.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the mount's fixes.
