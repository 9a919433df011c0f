# Cancelling another's job could exit 3, though it was refused

**Showed.** `a_job_can_be_cancelled_while_no_scheduler_runs` failed once on a busy machine: bob's `job cancel` of ann's job said that he was refused,
and exited 3 instead of 1.

**Cause.** A call to the schedulers that is still under way at its deadline counts as possibly sent, even if it is only connecting. That doubt was
passed on whatever the filesystem then said.

**Fix.** If the filesystem denies a user who is not the submitter, the command is plainly refused, since a scheduler would have refused them too.

**Test.** `cancelling_anothers_job_is_plainly_refused_while_the_schedulers_are_silent` pauses the schedulers. It failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review killed the scheduler of a real cluster. A stranger's cancel exited 1, for a job that ran and for one that
did not exist. But [an administrator's was refused too](administrator-cannot-cancel-without-scheduler.md), because of another fix.

**Found by.** The project's own tests.
