# Writes stall for over 2 s on a very large, overloaded cluster (open)

**Showed.** Writes stalled for 4.3 to 8.5 s in [every night with 1,000 datanodes](../thousand-nodes.md) on 12 overloaded machines, and for 5 to 16 s with [500 on one](../../docs/operating/sizing.md). A failover [soon after a cold start](../runs/namespace-sizes.md) can stall too.

**Cause.** Not known. A lack of processors is suspected.

**Fix.** None has been tried.

**Test.** None, since it did not show at a small size. Two cases were tried three times each, with one client timing small writes while the coordinator was killed.
With 60 datanodes and 30 other writers all on two cores, the longest write took 0.39 to 0.58 s. Straight after a cold start, with 400,000 files made just before it and a warm page cache, it took 0.06 to 0.09 s.
`verify/crowd --night` reports the stall but does not fail on it. It needs a whole machine, and was not run again.

**Found by.** The benchmarks of large clusters.
