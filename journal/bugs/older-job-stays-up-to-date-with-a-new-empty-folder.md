# An older job stays up to date when a shipped folder gains an empty one (open)

**Showed.** After an upgrade, an empty folder was added to one that a job of 0.6.0's ships. `job run` said that it was up to date, and `--again` gave another answer.

**Cause.** Such a job [is matched without its empty folders](old-job-that-ships-an-empty-folder-is-refused.md), since its record does not say which it had.

**Fix.** None has been tried. Matching with them refuses every unchanged job that ships one, such as a git checkout.

**Test.** [A script](../../bugs/open/older-job-stays-up-to-date-with-a-new-empty-folder).

**Found by.** An independent test of the fixes to jobs and batch scripts.
