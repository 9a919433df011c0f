# Many `cat`s in one pipeline hung a transaction for ever

**Showed.** `paste` of 64 `<(pactfs cat ...)` never ended, in a task or under `run`.

**Cause.** A joined `cat` had one thread. Blocked on stdout, it left answers unread, which held all of the owner's room for answers. Each
also kept up to eight idle connections, of the 1,024 that an owner serves.

**Fix.** A joined command that moves bytes gets a second thread, which takes answers in. A participant with no call under way keeps one
connection.

**Test.** `many_readers_in_one_pipeline_do_not_wait_for_each_other` hangs until its timeout on the program from before the fix. The
reproduction now exits 0. `a_participant_with_no_call_under_way_keeps_one_connection` fails with the closing of idle connections taken out.

**Cost.** A thread more for a joined `cat`, `get`, `put` or `write` that no courier carries, and more reconnecting. More than about 1,000
processes that all wait on each other would still hang.

**Attempt to break it.** An independent review reran the reproduction, and had 40 `get`s of 40 MiB write to named pipes that one `paste`
read, under `run`. It ended with the right count of bytes.

**Found by.** The independent reviews of `e9bd3a6`.
