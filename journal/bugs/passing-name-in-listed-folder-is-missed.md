# A job was called up to date though a name that it had listed was gone

**Showed.** A job published into the folder that its reduce listed with `pactfs ls`. A file came there after the submission, was listed, and was
removed. `job run` said that nothing had changed.

**Cause.** A task's record had one digest for a whole listing, from which the job's own names could not be taken out. So a folder that the job wrote
in was compared with how it was when the input was fixed, and not with what the task saw. The names that the job wrote were left out for good, so that
a later change to one of them, in a tree that a task had copied, was missed as well.

**Fix.** A task's record also has each name in which its listing differs from the job's pin. When the job ends, every name that is not as a task saw
it is judged by itself. If the job left it so, it must stay so. If not, it must be as the task saw it. Only the output and the folders that lead to it
are still left out.

**Test.** `a_name_that_a_task_listed_beside_its_jobs_own_is_missed_once_it_has_gone`,
`a_name_that_one_task_listed_and_another_did_not_makes_the_job_stale` and `a_later_change_to_what_a_job_wrote_in_a_tree_that_it_copied_is_noticed`
each failed without the fix. The script now exits 0.

**Cost.** The formats of tasks' and of the scheduler's records have changed. A worker lists twice what a task listed in its transaction. Removing what
a job wrote in a folder that it listed now makes it stale.

**Attempt to break it.** [An independent review](../reviews/staleness-fixes.md) ran the script again, and random jobs that listed and wrote while others
did, also across `resume` and failovers. No name was missed. It found [a needless refusal](own-move-onto-listed-name-makes-job-stale.md).

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
