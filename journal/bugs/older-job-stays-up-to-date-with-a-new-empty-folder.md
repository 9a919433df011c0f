# An older job stays up to date when a shipped folder gains an empty one

**Showed.** After an upgrade, an empty folder was added to one that a job of 0.6.0's ships. `job run` said that it was up to date, and `--again` gave another answer.

**Cause.** Such a job [is matched without its empty folders](old-job-that-ships-an-empty-folder-is-refused.md), since its record does not say which it had.

**Fix.** None has been tried. Matching with them refuses every unchanged job that ships one, such as a git checkout.

**Ended in 0.8.0.** Such a job gets "cannot tell" while what it ships has an empty folder.

**Test.** `a_job_from_before_empty_folders_were_shipped_is_up_to_date_only_while_it_has_none`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
