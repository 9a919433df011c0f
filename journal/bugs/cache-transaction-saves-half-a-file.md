# `simplecache`'s transaction saved half a file

**Showed.** A writer's exception was caught within the transaction, and its half was committed.

**Cause.** The draft was checked at its upload, when the exception had gone.

**Fix.** A cache's file is ours, and is discarded as the exception leaves its block. See [the design, and its cost](../python-caches.md).

**Test.** `test_a_caches_transaction_publishes_no_failed_file`.

**Found by.** An independent test of the clients.
