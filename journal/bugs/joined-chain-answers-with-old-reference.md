# Joining a running chain of jobs answered with an old reference

**Showed.** The reference was replaced while a pipeline ran, and `job submit align && job run call` was given again. Both joined, and the line exited 0 with a result of the old reference.

**Cause.** `run` checked at its end only the reads of the job that it had joined, and `submit` does not wait for the end.

**Fix.** That check now covers the jobs in its `after`, and in theirs, but for those that had ended before it was submitted.

**Test.** `joining_the_end_of_a_running_chain_does_not_answer_with_an_old_reference` failed without the fix. The reproduction now exits 0.

**Cost.** The check takes longer. A `run` that has joined also exits 1 if it was a later job of the chain that changed what an earlier one read; that one is then stale by the usual rule.
A `run` that makes a new job checks nothing, as before, even if a `submit` before it has joined.

**Attempt to break it.** An independent tester joined a sound chain of three jobs, which exited 0, and one whose reference was replaced and whose schedulers were restarted, which exited 1 as it should. It reproduced both costs: a `run` that makes a new job after a `submit` has joined still exits 0 with the old reference ([new-job-after-joined-submit-uses-old-reference](new-job-after-joined-submit-uses-old-reference.md)), and a sound chain exits 1 if its last job publishes in a folder that its first has listed.

**Found by.** An independent tester of jobs.
