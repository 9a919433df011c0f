# A failed job's logs showed two commits of one task

**Showed.** A job fell back after losing a worker, and then failed. `job logs` showed two attempts of one task as committed, for good.

**Cause.** Lines were corrected only on the way to publication.

**Fix.** They are also corrected when a job fails or is cancelled, after it is halted. Where no win stands, the last commit is kept.

**Cost.** Such a job reads its saved lines once more as it ends.

**Test.** `a_job_that_fails_after_falling_back_shows_no_task_with_two_commits`, which fails with the earlier program.

**Found by.** An independent test of jobs.
