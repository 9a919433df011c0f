# `simplecache`'s transaction saves half a file if its writer's exception is caught within it (open)

**Showed.** `simplecache`'s transaction saves half a file if its writer's exception is caught within it.

**Cause.** The draft is checked at its upload, when the exception has gone.

**Fix.** None has been tried.

**Test.** `test_a_caches_transaction_publishes_no_failed_file`, which is expected to fail.

**Found by.** An independent test of the clients.
