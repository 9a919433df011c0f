# A submitter could pass a job off as published, and so defeat an administrator's cancellation

**Showed.** Alice made the folder `published` in her running job's `work`. An administrator's `job cancel` exited 1, and called the job published. With no scheduler
running, her task then went on to commit.

**Cause.** Publication has only the submitter's rights, so she could make any mark that it makes.

**Fix.** The mark's name holds a random number from the job's record, which only schedulers and administrators can read. An administrator's cancellation looks for
that name alone.

**Test.** `a_submitter_cannot_pass_a_job_off_as_published_to_escape_its_cancellation`. It was mended after its one run without the fix, so that failure proves nothing. But the same steps by hand failed
on the older program, with and without a scheduler, and passed on this one.

**Cost.** One more field in a job's record, which workers are sent too. One or two more requests to cancel with no scheduler.

**Attempt to break it.** An independent review had the submitter make `published`, `published-0`, a link `published-1` and a dangling link `cancelled`, and killed the schedulers. An administrator's cancellation held,
also once a scheduler was back. She could not remove its mark, change the mode of the new `work` or move the old one. Nor could she list or copy the folder that has the job's record, by its path or by a link.
By reading, the number comes from a cryptographic generator, is new when a job is resumed, and is first used with her rights once all tasks are done.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
