# A rebalance that could move nothing never ended

**Showed.** The fullest datanode held only copies that were alone in their rack. `rebalance` repeated one figure for ever.

**Cause.** Nothing noticed that its rounds ordered no fetches.

**Fix.** When every datanode that is too full has had three such rounds in a row, and none is down, it fails and says why.

**Test.** `a_rebalance_that_may_move_nothing_stops_and_says_why`, in `crates/meta/block-manager/tests/scenarios/dead_ends.rs`. It failed
without the fix. The reproduction then passed.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
