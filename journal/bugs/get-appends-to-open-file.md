# `get` to an open descriptor added the file to what that held before

**Showed.** `pactfs get /f /dev/fd/3 3<> old` exited 0, and left the old bytes followed by the new. `cp` leaves only the new.

**Cause.** The fix of [failed-get-empties-linked-file](failed-get-empties-linked-file.md) appended to any file that is reached through
`/proc`.

**Fix.** It appends only if the file is empty, or the descriptor would itself write at the end. Otherwise it refuses.

**Test.** `get_does_not_join_a_file_to_what_an_open_one_held_before` failed without the fix, and passes with it.

**Cost.** Such a file must be emptied first, or be given by its name.

**Attempt to break it.** An independent review tried pipes, `>(...)`, `>`, `>>`, `<>` and `<`. None joined the file to old bytes. But the
name is opened anew, so the shell's own position does not move: in `{ ...; } > out` a second `get` to `/dev/fd/1` is refused, and a later
`echo` writes over what `get` wrote. `e9bd3a6` garbled both. That was [fixed later](get-to-descriptor-is-written-over.md).

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
