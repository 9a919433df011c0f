# An exclusive step began while a killed one still wrote

**Showed.** After `timeout -s KILL 1 srun --exclusive ...`, the killed step wrote over the result of the next exclusive one, in 8 of 8 tries. After `TERM`, a program under a `timeout` of its own did so without bound. 0.6.0 was right.

**Cause.** [A fix](exclusive-step-waits-for-an-ended-steps-helper.md) left the cores to `srun` alone, which dies before its step does.

**Fix.** That change is undone: each process of a step [that inherits its descriptors](exclusive-retry-overlaps-a-pythons-subprocess.md) holds its cores again, as in 0.6.0.

At first the dead man's switch held them too, and let go at once only if the step had succeeded. But a step with `trap 'exit 0' TERM` succeeds while its program writes on, over the retry.
The switch of a failed step also kept all of the script's descriptors, and so its `flock`. Killing the step after any signal was rejected, since a program may be saving its state when the shell around it dies.

**Test.** `a_killed_exclusive_step_keeps_its_cores_until_all_of_its_processes_are_gone`, `an_exclusive_step_that_a_signal_has_ended_keeps_its_cores_while_its_program_runs_on`,
`an_exclusive_step_that_exits_0_at_a_signal_keeps_its_cores_while_its_program_runs_on` and `a_failed_exclusive_step_that_leaves_a_daemon_does_not_keep_the_scripts_lock`.

**Cost.** A step that leaves a daemon [keeps its cores](exclusive-step-waits-for-an-ended-steps-helper.md), as in 0.6.0.

**Found by.** Two independent tests of the fixes to jobs and batch scripts.
