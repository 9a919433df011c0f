# A killed step that ran under `timeout` wrote on over its retry

**Showed.** After `timeout -s KILL 3 srun timeout 60 PROGRAM`, the program ran on, and overwrote the result of its retry. The script was `COMPLETED`.

**Cause.** `KILL` cannot be passed on. It reached the group of `srun` and the step's first process, and the inner `timeout` had made a group of its own.

**Fix.** Whenever `srun` dies before its step has ended, a shell outside its group kills every process that has that step's environment. The worker tells steps by the same mark.
A subreaper would also find a process that has both left the group and cleared its environment. We did not build that, since it would change who gets which signal for a third time.

**Cost.** One more idle process for each step.

**Test.** `a_killed_srun_takes_all_of_its_step_along_and_no_other`.

**Found by.** An independent test of the clients.
