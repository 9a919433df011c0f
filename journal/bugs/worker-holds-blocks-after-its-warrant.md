# After a failover, a worker could keep an ended job's transactions open

**Showed.** Only by reading. The blocks and snapshots of a task's transaction stay held after its job has ended, if its worker is not told of that or does not obey.

**Cause.** A coordinator [ends such a transaction](given-up-atomic-script-keeps-its-space.md) only if it has been shown the warrant itself, and a renewal shows none.

**Fix.** A renewal carries its transactions' warrants. From format 7 the coordinator aborts each transaction of a worker's for which it shows no good one.

**Test.** `a_failover_does_not_let_a_worker_keep_the_transactions_of_an_ended_job`.

**Cost.** One warrant for each job in a worker's renewal, and one hash and one lookup for it.

**Found by.** [A review](../reviews/following-the-code.md), by reading.
