# Threads commit outside a cache's failed transaction (open)

**Showed.** One part in a `ThreadPoolExecutor` fails, `with cache.transaction` aborts, and the other parts commit one by one. A thread that writes by a `simplecache::` URL commits at once, even while the block is open. So it is in 0.6.0.

**Cause.** The transaction remembers no failure, and fsspec gives each thread a cache of its own.

**Fix.** None has been tried. The guards of `spec.transaction` could serve.

**Test.** `test_work_that_a_caches_failed_transaction_left_in_a_pool_is_refused`, which is expected to fail.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
