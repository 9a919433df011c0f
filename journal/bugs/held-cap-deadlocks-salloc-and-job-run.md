# A held cap deadlocked with `salloc`, and with a script that ran a job

**Showed.** With `--cores-max 2`, a script of two cores held the cap for the core of an allocation whose command ran `sbatch --wait`, or of a script that ran `pactfs job run`. Nothing in that queue started again.

**Cause.** The scheduler [knew that a script waits for others](../caps.md) only if that asked through its worker. These ask with the user's key.

**Fix.** While a cap is held, each interactive script counts as one that may wait. So do the scripts of a user who has a job that only a hold keeps out.

**Cost.** Beside such scripts a wide one can starve, as in 0.8.0. A held cap costs one pass over the running scripts at each tick. Scripts that meet by a file or a port still deadlock.

**Test.** `a_wide_script_at_a_cap_keeps_out_nothing_that_an_allocation_or_a_script_waits_for`, which failed before.

**Found by.** [An independent test of the fixes](../reviews/steps-fixes-0.9.0.md). No release had it.
