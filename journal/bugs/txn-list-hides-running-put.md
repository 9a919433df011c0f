# `txn list` did not show a `put` that was under way

**Showed.** `admin forget` waited for a transaction, and pointed to `txn list`, which was empty.

**Cause.** A plain write asks only for tickets until it commits, and only transactions with a snapshot were listed.

**Fix.** A session also notes those that have asked for tickets, and those that an earlier reign left open. `status` counts them too.

**Cost.** None.

**Test.** `streams::a_put_that_is_under_way_is_listed_as_an_open_transaction_through_a_failover`.

**Missed at first.** An independent test of the fix paused the writer before its first renewal, and replaced the coordinator. A transaction is now also noted when a datanode reports its blocks.

**Found by.** An independent test of blocks, on `caa620de`.
