# An exclusive step waits for an ended step's daemon

**Showed.** A step that has left a daemon keeps its cores, so the next `srun --exclusive` waits for good.

**Cause.** All of a step's descendants inherit the sockets that stand for its cores.

**At first.** Two were tried and undone, since [each let a step write over its retry](exclusive-retry-overlaps-its-killed-step.md), which is worse. Nothing tells a daemon from a program that is still at work.
Its session does not: `setsid PROGRAM & wait` is waited for today, and would then write over its retry.

**Fix.** [A subreaper for each step](../step-reapers.md) holds the cores, and no process of the step inherits them. What could write over a retry is killed instead of being waited for.

**Test.** `no_exclusive_step_waits_for_what_an_ended_one_has_left`.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
