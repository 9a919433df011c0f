# A task that kept waking itself and forking was never killed

**Showed.** Its processes ran on, unwatched, a minute after the job had failed.

**Cause.** The warden killed nothing until a round of stopping had found no new process.

**Fix.** It gives that 16 rounds, and then kills what it has found, and goes on until none is left.

**Test.** `a_task_that_is_woken_and_keeps_forking_is_killed_all_the_same` was seen to fail without the fix. The reproduction now exits 0. A
first form of the test, with fewer processes, passed without the fix.

**Cost.** The processes of such a task may see each other die.

**Attempt to break it.** An independent review only reran the reproduction, which exits 0.

**Found by.** The independent reviews of `e9bd3a6`.
