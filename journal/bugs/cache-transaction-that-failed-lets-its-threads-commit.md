# Threads commit outside a cache's failed transaction

**Showed.** One part in a `ThreadPoolExecutor` fails, `with cache.transaction` aborts, and the other parts commit one by one. A thread that writes by a `simplecache::` URL commits at once, even while the block is open. So it is in 0.6.0.

**Cause.** The transaction remembers no failure, and fsspec gives each thread a cache of its own.

**Fix.** None has been tried. The guards of `spec.transaction` could serve.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
