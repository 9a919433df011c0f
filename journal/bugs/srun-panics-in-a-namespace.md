# `srun` panicked within a namespace of processes

**Showed.** A step under `unshare --pid` did not start, in a build with assertions.

**Cause.** Each reaper asked for its session's id, which is 0 if the leader is outside the namespace.

**Fix.** Only that of an atomic command from a login node asks. Its session is the worker's own making.

**Cost.** None.

**Test.** `a_step_starts_in_a_namespace_that_lacks_its_sessions_leader`, which failed before.

**Found by.** [An independent test of the fixes](../reviews/steps-fixes-0.9.0.md). No release had it.
