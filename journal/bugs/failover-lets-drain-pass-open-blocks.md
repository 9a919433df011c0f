# After a failover, `drain` and `forget` pass the last copies of an open transaction's blocks

**Showed.** It is open, and is what [an earlier fix](drain-passes-open-transactions-last-copies.md) left. dn1 was written off, dn2 lost its disk, and the coordinator was restarted. `drain dn1` and `forget dn1` then passed, and the
transaction could not commit. `forget` also passed with no failover, while dn2 was down within its grace. No confirmed data was lost.

**Cause.** The table of open blocks is lost with the reign, and a dead datanode cannot refill it. And a holder that is down but not written off is taken for a sure copy (`keeper/uncommitted.rs`).

**Fix.** None has been tried.

**Test.** `bugs/open/failover-lets-drain-pass-open-blocks`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the fix before it.
