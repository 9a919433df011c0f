# A chain's own `chmod` makes it stale at once (open)

**Showed.** The last job set the mode of a folder that the first had only passed through. `job run` then exited 1.

**Cause.** It came with [counting folders' modes](new-mode-leaves-job-up-to-date.md). A task's record does not tell a folder whose mode it read from one that it passed through.

**Why it is open.** Undoing that fix would call some jobs up to date that are not, which is worse than a rerun. Leaving out the changes of a chain's later jobs has not been tried.

**Test.** `bugs/open/chains-own-chmod-makes-it-stale-at-once`.

**Found by.** An independent test of jobs.
