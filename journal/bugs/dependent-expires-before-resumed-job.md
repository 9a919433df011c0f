# A waiting job was discarded while the job before it could still be resumed

**Showed.** The first job failed, was resumed and failed again. The second kept the deadline of the first failure, so the last `job resume` left it
behind.

**Cause.** A job that ended before being planned kept its earlier deadline. That rule was meant for a refusal to resume.

**Fix.** Only a job that keeps finished work keeps its deadline.

**Test.** `a_waiting_job_is_kept_for_as_long_as_the_one_that_it_waits_for`. It failed without the fix, and the reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
