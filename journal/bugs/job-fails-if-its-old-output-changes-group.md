# A job fails if its old output is given to another group meanwhile

**Showed.** An administrator gave an output to a group that its owner is not in, while the job that replaces it was running. The job failed after its last task, and its work was discarded. With the same change before its submission, it publishes.

**Cause.** The scheduler gives the unpublished output the old one's group with its own rights, but only when the job's input is fixed. Publication sets the group again with the submitter's rights, which is refused if it has changed.

**Fix.** If publication is refused, the scheduler rehearses it again, gives the unpublished output the group that it finds, and tries once more. What tasks have made in it keeps its group, as it does when the submitter is in the new one.

**Cost.** None for a job that published before.

**Test.** `a_replaced_output_keeps_a_group_that_it_was_given_while_its_job_ran`.

**Found by.** An independent test of the core and of jobs.
