# An atomic `srun` exited 1 though it had committed

**Showed.** With no scheduler for a minute after its command's exit, `srun --atomic` exited 1, and the worker committed. A retry paid twice.

**Cause.** Losing touch was always reported as a failure.

**Fix.** It exits 3 once an atomic job has been allowed to commit, or any other command to start. An atomic job is allowed that only when all of its processes have ended.

**Cost.** None.

**Test.** `an_atomic_srun_that_cannot_learn_whether_it_has_committed_exits_3`. With the change to exit 3 taken out, that fails. The reproduction now exits 1 with nothing committed.

**Found by.** An independent test of batch scripts.
