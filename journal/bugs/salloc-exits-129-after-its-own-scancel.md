# `salloc` exited 129 if its command had just cancelled the job

**Showed.** `salloc sh -c 'scancel $SLURM_JOB_ID'` exited 129, but 0 with a pause after `scancel`. Slurm gives 0 for both.

**Cause.** The job's code was taken whenever the command ended first.

**Fix.** That of a cancelled job is not.

**Cost.** None.

**Test.** `an_allocation_that_its_command_has_cancelled_ends_with_that_commands_code`, which failed before.

**Found by.** [An independent test of the fixes](../reviews/steps-fixes-0.9.0.md). No release had it.
