# A step from a login node ignored flags

**Showed.** Under `salloc`, `srun --dependency=afterok:JOB merge` ran at once. So it did with `--begin`, `--hold`, `-p` and `-w`.

**Cause.** It was parsed with a job's flags, of which three were refused and the rest dropped.

**Fix.** [There is one `srun`](../one-srun.md). Both ends parse a step with a step's flags. `-p` and `-w` must be the job's.

**Cost.** A job's other flags are refused on a step.

**Test.** `a_step_has_its_callers_flags_variables_and_umask_and_a_number_of_its_own` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
