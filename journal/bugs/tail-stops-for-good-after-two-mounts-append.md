# `tail -F` stopped for good after two mounts had appended

**Showed.** It showed nothing more, and no error.

**Cause.** Its node was no version of the file any more, and so followed nothing.

**Fix.** As for [the reader of a log that never was](follower-reads-a-log-that-never-was.md). The `fstat` of a process that only reads fails too, at which `tail -F` starts afresh.

**Cost.** `tail -F` shows the file again from its start, and `tail -f` ends with an error.

**Test.** `mount::whole_changes::a_reader_beside_an_appender_follows_others_or_is_told_that_it_cannot`.

**Found by.** An independent test of the mount.
