# One `job cancel` could end two jobs

**Showed.** By reading. A cancellation is carried out, its answer is lost, and the name is submitted again before the client repeats it.

**Cause.** The scheduler answered the repeat by naming the new holder, and the client then cancelled that.

**Fix.** A cancellation of a job whose name has passed to a later one is answered with the final status of the job that it meant.

**Test.** `a_repeated_cancellation_is_answered_for_the_job_that_it_ended` failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review killed a scheduler between a cancellation and its answer, and submitted the name again. The command gave up on the schedulers, and
[ended the new job by itself](unanswered-cancellation-ends-next-job.md). By reading, it found no way through a scheduler.

**Found by.** An independent review; see [late-fixes](../reviews/late-fixes.md).
