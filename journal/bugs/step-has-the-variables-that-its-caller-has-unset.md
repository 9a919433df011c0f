# A step had the variables that its caller had unset

**Showed.** After `unset REFERENCE` in the shell of `salloc`, a step still had it. `--export=NONE` and the caller's umask were ignored.

**Cause.** The far end added the caller's variables to the job's, and was sent no umask.

**Fix.** [There is one `srun`](../one-srun.md). It gets the caller's variables and umask, and of the job's only those that describe the job and its account.

**Cost.** A step no longer has variables that only its job had.

**Test.** `a_step_has_its_callers_flags_variables_and_umask_and_a_number_of_its_own` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
