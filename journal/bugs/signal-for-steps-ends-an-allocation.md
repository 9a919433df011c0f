# A signal for the steps ended their allocation

**Showed.** `salloc --signal=USR1@300` failed its job at the warning, and the steps were killed in their traps.

**Cause.** The allocation was held by a `/bin/cat` that counted as a step.

**Fix.** An allocation runs no command.

**Cost.** Its steps are numbered from 0, as in Slurm, and no longer from 1.

**Test.** `an_allocation_outlasts_a_signal_to_its_steps_keeps_their_home_and_ends_as_its_command_does` has this case among others. It failed before, and so did the reproduction.

**Found by.** An independent test of batch scripts.
