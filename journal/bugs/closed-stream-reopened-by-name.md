# `put /dev/stdin` with stdin closed emptied the file

**Showed.** `pactfs put /dev/stdin /f <&-` exited 0 and left nothing in `/f`. `get /f /dev/stdout >&-` exited 0 too.

**Cause.** A closed stream's place was filled with `/dev/null`, open the other way. Its name under `/dev` opens that anew, either way.

**Fix.** The place is filled with a descriptor that only names a link. It can be neither used nor opened anew.

**Test.** `a_closed_stream_cannot_be_reached_by_its_name_either` failed without the fix, and passes with it.

**Cost.** None.

**Attempt to break it.** With stdin closed, an independent review tried `/dev/fd/0`, `/proc/self/fd/0`, `put -r`, `write` and a `put` under
`pactfs run`. Each failed and changed nothing. `/dev/stdin` from a file or a pipe still works, and so do `put`, `mkdir`, `run` and `cluster
up` with both streams closed.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
