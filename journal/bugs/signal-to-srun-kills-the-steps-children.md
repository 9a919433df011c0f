# A signal to `srun` killed the step's children

**Showed.** `USR1` to `srun` alone killed the children of a step that trapped it, and the script completed with half a result.

**Cause.** The first fix of [a doubled signal](step-gets-a-groups-signal-twice.md) passed each signal on to a whole group.

**Fix.** It goes only to the step's first process, now that [the step has no group of its own](killed-step-writes-on-over-its-retry.md).

**Cost.** None.

**Test.** `a_steps_children_get_the_signals_of_its_group_and_not_those_of_srun`.

**Found by.** An independent test of the later fixes to batch scripts.
