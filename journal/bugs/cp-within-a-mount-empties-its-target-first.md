# `cp` within a mount showed others an empty file

**Showed.** Readers found its target empty.

**Cause.** `copy_file_range` committed the truncation, and then shared the blocks.

**Fix.** They are one commit.

**Cost.** None.

**Test.** `mount::whole_changes::neither_a_shell_nor_cp_shows_a_file_empty_while_it_rewrites_it`.

**Found by.** An independent test of the clients.
