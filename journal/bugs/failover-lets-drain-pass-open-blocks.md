# After a failover, `drain` and `forget` pass the last copies of an open transaction's blocks

**Showed.** It is what [an earlier fix](drain-passes-open-transactions-last-copies.md) left. dn1 was written off, dn2 lost its disk, and the coordinator was restarted. `drain dn1` and `forget dn1` then passed, and the
transaction could not commit. `forget` also passed with no failover, while dn2 was down within its grace. No confirmed data was lost.

**Cause.** The table of open blocks is lost with the reign, and a dead datanode cannot refill it. And a holder that is down but not written off is taken for a sure copy (`keeper/uncommitted.rs`).

**Fix.** If a written-off datanode has not told this coordinator what it holds, `drain` and `forget` wait for every writing transaction that is older than the coordinator. Another holder counts only if it is reporting, and its copies have been checked.
A first attempt went by the oldest snapshot, and missed a plain `put`, which has none. So the sessions' lists of open transactions are asked.

**Test.** `nor_is_it_drained_or_forgotten_by_a_new_coordinator_that_has_never_heard_of_that_block` and `nor_is_it_forgotten_while_the_other_holder_of_an_open_transactions_block_is_down` failed without the fix. The reproduction now exits 0 for both commands, with dn2 down, and with a plain `put`. The first test stands in for the sessions, whose part only the reproduction tried.

**Cost.** After a failover they also wait for older transactions that have nothing on that datanode, and for sessions that have yet to reach the new coordinator. `forget --force` does not.

**Attempt to break it.** An independent tester found that a file which is open on a mount only for reading, across a failover, now holds up `forget` of a dead datanode until it is closed ([reader-holds-up-forget-after-failover](reader-holds-up-forget-after-failover.md)). Before this fix it did not.

**Found by.** An independent tester of the fix before it.
