# A killed step wrote on over its retry

**Showed.** `timeout -s KILL srun ...` killed only the step's first process. Its child later overwrote the result of a retry.

**Cause.** The first fix of [a doubled signal](step-gets-a-groups-signal-twice.md) gave the step a process group of its own, and `KILL` cannot be passed on.

**Fix.** The step is in the group of `srun` again. So is an idle child that blocks signals. A signal that is pending there too was not for `srun` alone, and is not passed on.

**Cost.** One more idle process for each step.

**Test.** `a_steps_children_get_the_signals_of_its_group_and_not_those_of_srun`.

**Found by.** An independent test of the later fixes to batch scripts.
