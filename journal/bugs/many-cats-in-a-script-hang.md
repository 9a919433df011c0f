# A batch script with over 128 file commands in one pipeline hangs for good (open)

**Showed.** `paste <(pactfs cat A) <(pactfs cat B) ...` of 140 samples stayed `RUNNING` and printed nothing. With 120, or outside a script, it takes seconds.

**Cause.** Each file command keeps its connection to the run's socket until it ends, and the worker accepts 128 at once. Those wait for `paste`, which waits for the rest. Meanwhile every other `pactfs` or Slurm command of that script waits too.

**Fix.** None yet. A command that is blocked on its output must not keep others out, or the excess must be refused.

**Test.** [A script](../../bugs/open/many-cats-in-a-script-hang), which is expected to fail.

**Found by.** An independent test of the clients.
