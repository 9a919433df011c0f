# A step got a group's signal twice

**Showed.** One `TERM` to the process group of `srun` reached the step twice, and killed it while it saved its work.

**Cause.** Since [a fix](step-empties-its-jobs-log.md), `srun` passes signals on. The step was in its group too.

**Fix.** `srun` passes on only what was sent to it alone, which [an idle child](killed-step-writes-on-over-its-retry.md) lets it tell.

**Cost.** That child.

**Test.** `a_signal_to_the_group_of_srun_reaches_its_step_once`.

**Found by.** An independent test of the fixes to batch scripts.
