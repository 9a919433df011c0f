# An exclusive step's retry overlaps a tool of a step within it

**Showed.** `srun --exclusive srun python3 p.py` got `TERM`. Its retry started at once, and Python's tool wrote on into the result. The script succeeded.

**Cause.** An inner step has a mark of its own, so the outer step's keeper does not see its processes. The inner one holds no cores, and starts no keeper.

**Fix.** [A subreaper for each step](../step-reapers.md) needs no marks. An inner step and its reaper are descendants of the outer one, and die with it.

**Test.** `no_process_of_a_step_that_failed_or_was_told_to_end_outlives_srun`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
