# A restarted worker kept an ended job's runs

**Showed.** After a restart, the old executor kept a published job's runs on the scratch disk until an unrelated long task ended.

**Cause.** No order to forget a job reaches an earlier executor, and its successor may never hear of that job.

**Fix.** It forgets each job once it has no attempt of it.

**Cost.** None.

**Test.** `an_executor_from_before_a_restart_keeps_no_runs_of_a_job_that_has_ended`, which failed before.

**Found by.** An independent test of jobs.
