# `put -` took a stdin that cannot be read for an empty one

**Showed.** With stdin open only for writing, `put - PATH` emptied the file and exited 0.

**Cause.** The standard library's stdin turns `EBADF` into the end of the input.

**Fix.** `put`, `write` and `batch` read the descriptor as a plain file.

**Test.** `a_stream_that_is_closed_or_open_the_wrong_way_is_not_taken_for_an_empty_one` fails on the program from before the fix. The
reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, and tried a folder as stdin, and a write-only stdin in a task. Both
are refused. Stdout had the same mistake: [unprinted-answer-exits-0](unprinted-answer-exits-0.md).

**Found by.** The independent reviews of `e9bd3a6`.
