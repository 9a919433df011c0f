# Many links to a machine's files failed a job

**Showed.** A task left 2,000 links to files that its machine had. The job failed at its end, and said that one would lead nowhere.

**Cause.** The task's record listed only the first 32 KiB of such targets.

**Fix.** Beyond that it lists their digests, for up to 4,000. The manual and the refusal name that limit.

**Cost.** Up to 72 KB in such a record. A job with more links still fails only at its end.

**Test.** `a_task_may_leave_thousands_of_links_to_its_machines_older_files`, which fails with the earlier program.

**Found by.** An independent test of jobs.
