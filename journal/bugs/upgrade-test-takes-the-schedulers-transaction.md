# A test of upgrades looked at the scheduler's transaction, and not its own

**Showed.** In CI, `a_new_format_is_stored_only_once_it_is_finalized_and_old_nodes_are_then_refused` found no host on an open transaction. Run 24 at a time, it failed 3 times in 600. Ten at a time it passed 150 times.

**Cause.** The test took the administrator's newest open transaction for its own. In each failure the list had its own, with the host, and a newer one of that user with none.
The test has just restarted the scheduler, which acts for a job's owner and names no host. The product was right.

**Fix.** The test finds its transaction by the id that `begin` gave. That is stricter: before, the check for no host could pass on somebody else's transaction.
The other tests that read `txn list` have no scheduler.

**Test.** The same one, which then passed 800 times, 20 at a time, at a load of up to 180.

**Cost.** None.

**Found by.** CI.
