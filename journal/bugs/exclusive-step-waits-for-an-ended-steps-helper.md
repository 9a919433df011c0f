# An exclusive step waits for an ended step's daemon (open)

**Showed.** A step that has left a daemon keeps its cores, so the next `srun --exclusive` waits for good.

**Cause.** All of a step's descendants inherit the sockets that stand for its cores.

**Fix.** Two were tried and undone, since [each let a step write over its retry](exclusive-retry-overlaps-its-killed-step.md), which is worse. Nothing tells a daemon from a program that is still at work.
Its session does not: `setsid PROGRAM & wait` is waited for today, and would then write over its retry.

**Test.** [A script](../../bugs/open/exclusive-step-waits-for-an-ended-steps-helper).

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
