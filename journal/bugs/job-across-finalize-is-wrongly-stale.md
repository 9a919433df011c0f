# A job that ran across `finalize` was stale for its own `chmod`

**Showed.** A job's setup set a file's mode, the upgrade to format 6 was finalized, and a later task read the file. The job was stale as soon as it was published.

**Cause.** Since [tasks record attributes](attributes-changed-during-a-job-are-missed.md), the older rule is used only for a file with no such record. The setup left none, and the later task did.

**Fix.** In [the one rule](job-that-restores-a-mode-misses-anothers-change.md), a change by a task of an older format is a write of an unknown value. The next task that looks tells which.

**Test.** `a_job_that_runs_across_finalizing_is_not_outdated_by_its_own_changes`.

**Cost.** None.

**Found by.** An independent test of the fixes to jobs.
