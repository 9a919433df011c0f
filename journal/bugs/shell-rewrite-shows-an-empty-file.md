# A shell's `>` showed others an empty file

**Showed.** About every other read on another mount found nothing.

**Cause.** The shell closes one copy of the descriptor before it writes, which committed the truncation.

**Fix.** A `close` leaves a bare truncation uncommitted if its process still has a descriptor of that open file.

**Cost.** Such a `close` scans its process's descriptors.

**Test.** `mount::whole_changes::neither_a_shell_nor_cp_shows_a_file_empty_while_it_rewrites_it`.

**Found by.** An independent test of the mount.
