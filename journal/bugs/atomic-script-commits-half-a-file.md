# An atomic script committed half a file

**Showed.** With `--atomic`, `seq 1000 | tee >(slow > f)` was `COMPLETED`, and `f` had 97 lines. `pactfs run --mount` waits for `slow`.

**Cause.** Every script ended by Slurm's rule: what outlives its own process is killed. The commit followed.

**Fix.** An atomic script that exits 0 ends by the rule for tasks. So one that leaves a monitor running in its own session now waits for its time limit. An ordinary script keeps Slurm's rule, on which such monitors rely.

**Test.** `an_atomic_script_commits_nothing_that_a_descendant_has_half_written`.

**Found by.** [An independent tester](../reviews/batch-scripts.md) of batch scripts.
