# After a refused submission, `job wait` reported yesterday's job as if it were today's

**Showed.** The guide's loop of `job submit` went on after a refusal, and its `job wait` then said that the job was published. This was found by
reading.

**Cause.** The loop ignored exit codes, and `wait` never looked at the files.

**Fix.** The guide stops at the first refusal. `wait` still exits 0, which is true of that job, but warns if it had been published before and is stale
or its output is gone.

**Test.** `waiting_for_a_job_that_was_published_earlier_says_if_it_is_stale`. It failed without the fix.

**Cost.** Waiting for a job that is published already walks its input and output.

**Attempt to break it.** An independent review only read the fix, and ran its test.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
