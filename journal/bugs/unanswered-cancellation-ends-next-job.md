# A `job cancel` that gave up on the schedulers could end a second job

**Showed.** A scheduler cancelled a job and died before it answered. The name was submitted again through the standby, which the command could not reach. After its `--timeout` it cancelled the new job in the filesystem.

**Cause.** [The earlier fix](repeated-cancellation-ends-next-job.md) covered only repeats that reach a scheduler. Cancelling without one went by the name alone.

**Fix.** Once the command has asked a scheduler to cancel one job, it cancels no other. It then exits as it does when the outcome is unknown.

**Test.** `a_cancellation_that_had_no_answer_leaves_the_next_job_of_that_name_alone` failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review only read it, and found nothing. A request that names no job ends none, so the command knows of every job that it may have cancelled.

**Found by.** An independent attempt to break [an earlier fix](repeated-cancellation-ends-next-job.md).
