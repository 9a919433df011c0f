# From a login node, `SRUN_CPUS_PER_TASK` beat `-c`

**Showed.** With 4 in that variable, `srun -c 2` was refused once its job had started. With 1 its command was told that it had one core.

**Cause.** The `srun` on the worker read the variable, and was not given the flag.

**Fix.** It is given the flag. Without that the variable sizes the job, as in Slurm.

**Cost.** A job with only that variable now reserves that many cores.

**Test.** `the_flag_for_cores_beats_the_variable_which_sizes_a_job_without_it`, which failed before.

**Found by.** [An independent test of the fixes](../reviews/steps-fixes-0.9.0.md). No release had it.
