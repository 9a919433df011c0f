# At a queue's cap, narrow scripts starve a wide one (open)

**Showed.** With `--cores-max 2`, one user's two-core script was overtaken by each of another's later one-core scripts. Without the cap it starts in its turn. The code before backfilling does the same.
`--cores-each-user` takes the same path, among one user's scripts.

**Cause.** A line whose next script would pass a cap makes no bid, so nothing is reserved for it. Each core that comes free goes to the next line. A job's wide tasks have the same rule.

**Fix.** None yet. It must reserve its part of the cap, as it reserves a worker. Merely holding the others back would idle those cores for as long as the longest script runs, so that needs backfilling too.

**Test.** [A script](../../bugs/open/narrow-scripts-starve-a-wide-one-at-a-cap), which is expected to fail.

**Found by.** [An independent review](../reviews/slurm-0.8.0.md).
