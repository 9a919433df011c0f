# The troubled night at full size stalls for 1 s (open)

**Showed.** An earlier series on such a machine stalled for 0.3 s. The analysts' slowest 1% of requests took 682 ms, against a guard of 100.

**Cause.** Unknown. The older program stalled for longer there too.

**Fix.** None has been tried.

**Test.** None. It takes the benchmark at full size.

**Found by.** [A run at full size](../full-size-slow-machines.md).
