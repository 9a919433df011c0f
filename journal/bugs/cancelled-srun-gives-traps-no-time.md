# A cancelled `srun` from a login node gave its traps no time

**Showed.** After `scancel`, or `TERM` to `srun`, a program under a wrapper was killed in the middle of its checkpoint.

**Cause.** The far end killed everything as soon as the command had failed. After a hang-up it added `HUP` to `TERM`, allowed 10 s, and closed the command's output.

**Fix.** [There is one `srun`](../one-srun.md). All processes get one `TERM`, and 30 s. Their output is still read. An interactive shell gets `HUP` only once it is the last process.

**Cost.** A command that ignores `TERM` keeps its cores for 30 s, and no longer for 10.

**Test.** `the_traps_of_a_step_that_is_told_to_end_get_their_time_and_one_signal` and `a_command_on_a_terminal_that_has_no_shell_is_not_stopped_and_a_cancelled_shell_ends`. Both failed before.

**Found by.** An independent test of batch scripts.
