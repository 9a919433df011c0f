# A merge held a whole long line of every run at once

**Showed.** A map that printed 24 lines of 70 MB made its worker hold over 3 GiB.

**Cause.** Each run's buffer doubled until it held two of its lines, and nothing bounded the sum.

**Fix.** A merge counts that growth. Once it passes the budget, what is left of the runs is copied to scratch, and merged two runs at a time. Buffers
grow by at most 32 MiB at once.

**Test.** `many_runs_of_long_lines_are_merged_stably_in_the_memory_of_a_few` counts allocations. It failed without the fix, and the reproduction now
exits 0.

**Cost.** Such a merge passes over its data once for each doubling of the number of runs. Two runs of the longest lines allowed can still take over 1
GiB.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
