# An exclusive step began while a killed one still wrote

**Showed.** After `timeout -s KILL 1 srun --exclusive ...`, the killed step wrote over the result of the next exclusive one, in 8 of 8 tries. After `TERM`, a program under a `timeout` of its own did so without bound. 0.6.0 was right.

**Cause.** [A fix](exclusive-step-waits-for-an-ended-steps-helper.md) left the cores to `srun` alone, which dies before its step does.

**Fix.** The dead man's switch holds them too. It lets go at once only if the step has succeeded. If the step has failed it waits for the last of its processes, and if `srun` dies it kills them.
Killing them after any signal was rejected, since a program may be saving its state when the shell around it dies.

**Test.** `a_killed_exclusive_step_keeps_its_cores_until_all_of_its_processes_are_gone` and `an_exclusive_step_that_a_signal_has_ended_keeps_its_cores_while_its_program_runs_on`.

**Cost.** A step that fails and leaves a daemon keeps its cores, as in 0.6.0.

**Found by.** An independent test of the fixes to jobs and batch scripts.
