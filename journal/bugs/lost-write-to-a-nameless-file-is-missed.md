# An attempt committed though its disk had lost a write to a file with no name

**Showed.** A task wrote to an `O_TMPFILE` in its empty working folder, the disk lost that write, and the attempt committed.

**Cause.** [The disk was asked](scratch-write-error-publishes-zeros.md) only if the folder had a file or a new time.

**Fix.** It is asked too if the kernel has counted any dirtied page for the command's processes. Asking always was rejected, since a task that only fills a pipe would wait for all others' pages.

**Test.** `an_attempt_does_not_commit_if_its_disk_has_lost_a_write_to_a_file_with_no_name`.

**Cost.** A task that writes only elsewhere, as in `/tmp`, now waits for its working folder's disk too.

**Found by.** Reading the code after [a like bug](empty-working-folder-hides-a-full-disk.md).
