# A failover could leave the records of removed files behind

**Showed.** A new random workload, at seed 917, ended with three [fates](../../crates/meta/namespace/src/rows/tombstones.rs) that no snapshot needed. They
would have stayed until another snapshot was deleted. No block was held by them.

**Cause.** If a snapshot was deleted while a sweep for fates was under way, only the coordinator's memory said that the sweep must run
again.

**Fix.** A new coordinator runs a sweep that it has inherited once more.

**Test.** `fates_are_forgotten_though_a_failover_follows_a_deletion_during_their_sweep` was seen to fail without the fix.

**Cost.** At most one more sweep after a failover.

**Attempt to break it.** An independent review only read it. A sweep that is inherited runs once more. A deletion that comes before it has ended can queue a second beside it, which costs only its work.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md) and [second-fixes-workers](../reviews/second-fixes-workers.md).
