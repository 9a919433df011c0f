# `put -` with stdin closed emptied the file

**Showed.** `pactfs put - /f <&-` exited 0, and left nothing in `/f`.

**Cause.** Rust's runtime opens `/dev/null` in place of a closed stream before `main`.

**Fix.** A constructor that runs earlier fills a closed stdin or stdout with a descriptor that is open only the other way. Using it fails,
for the children of `run` too. A real `/dev/null` still works.

**Test.** `a_stream_that_is_closed_or_open_the_wrong_way_is_not_taken_for_an_empty_one` fails on the program from before the fix. The
reproduction now exits 0.

**Cost.** Two system calls at each start.

**Attempt to break it.** An independent review reran the reproduction, and tried it under `run` and in a task. It broke the fix by naming
the stream: see [closed-stream-reopened-by-name](closed-stream-reopened-by-name.md), which also changed what fills the place.

**Found by.** The independent reviews of `e9bd3a6`.
