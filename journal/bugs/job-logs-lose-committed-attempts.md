# `job logs` lacked attempts that had committed

**Showed.** After a takeover that befell 2 of 19 cancelled jobs, and with faults of workers too, 10 of 220 published ones.

**Cause.** Only a worker's report said which attempt had committed, and a job does not wait for a silent worker.

**Fix.** A task's record names its attempt. A scheduler that learns of a win from the record or the seal adds that line. The transaction that retires a job first adds the lines of records that it has not heard of, and conflicts with any that comes later.

**Test.** `so_is_one_whose_worker_and_scheduler_both_die` and `a_job_that_is_cancelled_names_an_attempt_that_had_committed_unheard`. `sim --jobs` now demands a committed line for each task that has a record.

**Cost.** About 35 bytes in each record. A job that changed scheduler, or ends with attempts running, lists its records once more.

**Found by.** An independent test of jobs.
