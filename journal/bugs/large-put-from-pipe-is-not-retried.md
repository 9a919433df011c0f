# A large `put` from a pipe is not run again after a conflict (open)

**Showed.** A `put -` of over 16,384 copies of blocks, to a name that another client was replacing, failed. It said so, and changed nothing, but the pipe's bytes were gone.

**Cause.** Its receipts take several requests, and the coordinator runs a transaction again only if it came in one.

**Fix.** None has been tried. The coordinator could still count a snapshot as unseen after a request that has receipts and no steps.

**Test.** [A script](../../bugs/open/large-put-from-pipe-is-not-retried).

**Found by.** [A review](../reviews/testers.md).
