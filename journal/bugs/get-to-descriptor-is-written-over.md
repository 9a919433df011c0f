# What `get` wrote to `/dev/stdout` was written over by the next command

**Showed.** `(echo head; pactfs get /f /dev/stdout; echo tail) > out` exited 0, and `tail` had taken the place of the first bytes of the
file.

**Cause.** `get` opened the name anew and appended, so the shell's descriptor stayed where it had been.

**Fix.** If the descriptor is this process's own, is open for writing and is at the end of its file, `get` writes through it. Another
process's descriptor cannot be moved, and is appended to as before.

**Test.** `what_get_adds_to_an_open_file_is_not_written_over_by_what_follows` was seen to fail on the program from before.

**Cost.** None.

**Attempt to break it.** An independent review tried `>>`, `<>`, `<`, stderr, a closed and a full stream, a link to `/dev/stdout`, numbers
that the caller had not opened, and `run`. `/proc/thread-self/fd/1` was still written over. That is fixed, and the test has a line for it
which was seen to fail. Another review mixed `thread-self`, `self` and a duplicated descriptor in one file, and found nothing.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
