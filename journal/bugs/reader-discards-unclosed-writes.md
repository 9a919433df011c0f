# After writes were lost, everybody was shown the old file with no error

**Showed.** A reader made the mount commit another process's writes, which failed. That reader, and the writer's own `fstat` and reread, got the old
file, and only `close` failed.

**Cause.** Only handles that could write were checked for a loss.

**Fix.** A brief shortage [loses nothing](brief-full-namenodes-fail-mount-writes.md). After a real loss, opens, reads, stats, links and renames of the
file fail on that mount until each handle that made the writes has closed, or had the error from `write`, `fsync` or `ftruncate`. A flush does not
count, since any child that inherits the descriptor causes one. `ftruncate` used to succeed after a loss, and now fails too.

**Test.** `mount::durability::until_a_writer_knows_that_its_writes_are_lost_nobody_is_shown_the_file_without_them` failed on the program before the
fix, and passes now. The reproduction exits 0.

**Cost.** A writer that idles after such a loss keeps the file from being read on its mount. That is [an open bug](lost-writes-fail-readers.md).

**Attempt to break it.** An independent review reran the reproduction and read the code, and found nothing. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
