# A coordinator whose disk hung on a read stopped every client, and nobody took over

**Showed.** The sequencer waited for a page. No batch was made, so no vote was late.

**Cause.** Only writes to the log were timed.

**Fix.** The store numbers its reads from the disk. If the oldest stays the same for four times `namenode_stall`, the namenode stands down, provided
that two others are fit. That covers queries, takeovers and flushes too.

**Test.** `a_coordinator_whose_read_hangs_hands_over` in `replica/tests/cluster.rs`, on the real store. It never ended with the fix taken out. The
reproduction exits 0.
With its debug assertions redb reads the whole file as it opens, so that no later read reached the disk. They are now off in tests too.

**Cost.** Such a failover takes about 2 s, where a hung write takes 0.6 s. Each read from the disk takes one more short lock.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
