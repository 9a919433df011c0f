# An exclusive step's retry overlaps a tool of a step within it (open)

**Showed.** `srun --exclusive srun python3 p.py` got `TERM`. Its retry started at once, and Python's tool wrote on into the result. The script succeeded.

**Cause.** An inner step has a mark of its own, so the outer step's keeper does not see its processes. The inner one holds no cores, and starts no keeper.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/exclusive-retry-overlaps-a-nested-steps-tool).

**Found by.** An independent test of the fixes to jobs and batch scripts.
