# `admin drain` exited 1, and then drained the datanode

**Showed.** It gave up while commits waited, with the status that means that nothing changed.

**Cause.** The client made no difference between a request that was never sent and one that was never answered.

**Fix.** An unanswered `drain`, `undrain`, `forget` or `txn abort` has an unknown outcome, and exits 3. So does a drain that has begun, if waiting for
it fails.

**Test.** `an_order_that_may_yet_commit_exits_3` in `cli/tests/program/namenode_room.rs`, which failed without the fix. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
