# A step got a group's signal twice

**Showed.** One `TERM` to the process group of `srun` reached the step twice, and killed it while it saved its work.

**Cause.** Since [a fix](step-empties-its-jobs-log.md), `srun` passes signals on. The step was in its group too.

**Fix.** The step has a group of its own, to which `srun` sends each signal.

**Cost.** `STOP` to that group no longer reaches the step, and `KILL` only its first process.

**Test.** `a_signal_to_the_group_of_srun_reaches_its_step_only_through_it`.

**Found by.** An independent test of the fixes to batch scripts.
