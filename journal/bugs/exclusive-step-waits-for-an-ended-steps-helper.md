# An exclusive step waited for an ended step's daemon

**Showed.** A step that had left a daemon kept its cores, so the next `srun --exclusive` waited for good.

**Cause.** All of a step's descendants inherited the sockets that stand for its cores.

**Fix.** Only `srun` and [its dead man's switch](exclusive-retry-overlaps-its-killed-step.md) hold them.

**Test.** `an_exclusive_step_frees_its_cores_though_it_leaves_a_daemon`.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
