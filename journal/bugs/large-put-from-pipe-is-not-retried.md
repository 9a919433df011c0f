# A large `put` from a pipe was not run again after a conflict

**Showed.** A `put -` of over 16,384 copies of blocks, to a name that another client was replacing, failed. It said so, and changed nothing, but the pipe's bytes were gone.

**Cause.** Its receipts take several requests, and the coordinator ran a transaction again only if it came in one.

**Fix.** A request that has receipts and no steps leaves the snapshot unseen, so the coordinator can still run the commit again. A successor cannot, so it would take a failover within that commit as well as a conflict. Like any long transaction it can still starve: it failed beside a rival that replaced the file hundreds of times a second.

**Cost.** None.

**Test.** `the_coordinator_runs_a_commit_again_though_its_receipts_came_ahead`.

**Found by.** [A review](../reviews/testers.md).
