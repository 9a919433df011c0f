# A failed allocation was `COMPLETED`

**Showed.** `salloc srun ./prepare` exited 3, and a script that depended on it by `afterok` ran.

**Cause.** `salloc` gave its job up by closing the stdin of a `/bin/cat`.

**Fix.** It sends its command's code, with which the job ends.

**Cost.** A shell that ends with a failed command leaves a `FAILED` job, as in Slurm.

**Test.** `an_allocation_outlasts_a_signal_to_its_steps_keeps_their_home_and_ends_as_its_command_does` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
