# A killed step that runs under `timeout` can write on for a moment, over its retry (open)

**Showed.** After `timeout -s KILL 3 srun timeout 60 PROGRAM`, the program ran on, and overwrote the result of its retry. The script was `COMPLETED`.

**Cause.** `KILL` cannot be passed on. It reached the group of `srun` and the step's first process, and the inner `timeout` had made a group of its own.

**Fix.** Whenever `srun` dies before its step has ended, [the step's subreaper](../step-reapers.md) kills all of its processes. At first a shell looked for them in `/proc`.

**Left.** The reaper acts only once `srun` is dead, and the script does not wait for it. So the step can still write for some milliseconds.
No process can delay its own `KILL`, and the script waits for `timeout`, which dies in the same call. So whatever acts on the death of `srun` races with the script's next line.

`TERM` is safe: `srun` then returns only when no process of the step is left.

Slurm 22.05.8 does not stop it sooner. Under `verify/batch-scripts/peer.py`, which uses no cgroups, the same script's step wrote from 113,000 to 722,000 lines after its retry, in each of 12 tries.

**Cost.** One more idle process for each step.

**A fix may be possible.** An independent test found that `srun`'s pending `KILL` shows in `/proc` by the script's next line, whose `open` goes to the worker's own mount, which could hold it.
With a stand-in for that barrier 0 of 12 results were overwritten, and without it 12 of 12. That has not been built, since [it can deadlock](../step-reapers.md#what-is-left). An exclusive step [does wait](exclusive-retry-overlaps-its-killed-step.md).

**Test.** `a_killed_srun_takes_all_of_its_step_along_and_no_other`, and [a script](../../bugs/open/killed-step-under-timeout-writes-on) for what is left.

**Found by.** Independent tests of the clients, and of the first fix.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The same program goes wrong there too.
