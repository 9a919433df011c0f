# A job with skipped maps stayed up to date when their files were mended

**Showed.** A sample that was read through `data` was cut short, skipped with `--skip-failed`, and then uploaded whole. `job run` exited 0.

**Cause.** A skipped map gets the record of a task that read nothing.

**Fix.** A job with skipped maps has an incomplete record, so it is stale, and so are the jobs after it. A win that a worker lists among its runs also lost the mark which says that it had read something. It now keeps that; this was found by reading.

**Test.** `skipped_maps_are_listed_and_the_jobs_that_waited_run_without_that_list`, which had asserted that such a chain is up to date.

**Cost.** `job run` exits 1 for such a job even if nothing has been mended.

**Found by.** An independent test of jobs.
