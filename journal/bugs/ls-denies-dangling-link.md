# `ls` said that a link which leads nowhere does not exist

**Showed.** `pactfs ls /dangling` exited 1, where ls(1) shows the link.

**Cause.** It looked at the name itself only if that led to a file.

**Fix.** It does so whenever the name leads to no folder.

**Test.** `ls_shows_a_link_that_leads_nowhere` failed without the fix, and passes with it.

**Cost.** One more request when the path does not exist.

**Attempt to break it.** None yet.
