# `exec srun` dropped the script's signal

**Showed.** After `exec srun program`, `scancel --batch --signal=USR1` did not reach the program.

**Cause.** Since [a fix](step-empties-its-jobs-log.md), `srun` stays beside its step. It dropped all of the supervisor's signals, taking the step to have had them too.

**Fix.** `srun` passes on [whatever was sent to it alone](killed-step-writes-on-over-its-retry.md), whoever sent it.

**Cost.** None.

**Test.** `a_signal_for_a_script_that_has_become_srun_reaches_its_step`.

**Found by.** An independent test of the fixes to batch scripts.
