# An atomic shell could commit half of a job that was stopped as it ended (open)

**Showed.** By reasoning: a job that is stopped in the shell's last tenth of a second, and that the shell both ends and reaps itself, is missed.

**Cause.** [Stopped jobs](atomic-shell-commits-half-of-what-its-exit-cut-short.md) are looked for ten times a second.

**Fix.** None has been tried.

**Test.** None. 120 tries did not show it.

**Found by.** Reasoning about that fix.
