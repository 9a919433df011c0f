# A job that had only waited for a failed one gave advice that is refused

**Showed.** `job wait` said to run `job resume` on it, and to read logs that were empty. An independent review of the unreleased work met it.

**Cause.** The advice was the same for every failed job.

**Fix.** It points to the first job that failed.

**Test.** `only_the_unfinished_tasks_run_again_and_the_jobs_that_waited_follow` has a new check, which failed without the fix and passes with it.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix and its test.

**Found by.** An independent review.
