# A step under `timeout` missed its group's signal

**Showed.** `kill %1` did not reach `srun timeout 100 PROGRAM`, which later overwrote the result of its retry.

**Cause.** Since [a fix](killed-step-writes-on-over-its-retry.md), `srun` does not pass on a signal that went to its whole group. But `timeout` leaves that group.

**Fix.** It passes such a signal on to a step that has left the group. It costs nothing.

**Test.** `a_step_that_has_left_the_group_of_srun_still_gets_its_signals`.

**Found by.** An independent test of the last fixes to batch scripts.
