# `ls` said that a link which leads nowhere does not exist

**Showed.** `pactfs ls /dangling` exited 1, where ls(1) shows the link.

**Cause.** It looked at the name itself only if that led to a file.

**Fix.** It does so whenever the name leads to no folder.

**Test.** `ls_shows_a_link_that_leads_nowhere` failed without the fix, and passes with it.

**Cost.** One more request when the path does not exist.

**Attempt to break it.** An independent review tried `-l`, `-R`, `--json`, `--at` and `pactfs run`, a loop, a final slash, a link through a
file and one into a closed folder. Missing names and snapshots are still errors, and nothing was wrong.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
