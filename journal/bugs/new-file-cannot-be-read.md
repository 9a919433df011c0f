# A new file could not be read if another mount removed it at once

**Showed.** `open` with `O_CREAT` succeeded and the first `read` failed with `ESTALE`, 8 times in about 11,600.

**Cause.** The fix of [`one-open-makes-two-files`](one-open-makes-two-files.md) gave a descriptor that had no snapshot to read.

**Fix.** Such a file reads as empty, which it was.

**Test.** `mount::moved_folders::a_new_file_that_another_takes_at_once_reads_as_empty`.

**Cost.** None.

**Attempt to break it.** An independent tester opened with `O_CREAT` and read 1,800 times while another mount removed, replaced and renamed that name. None failed, and each read gave nothing or the whole replacement.

**Found by.** An independent tester of the mount's fixes.
