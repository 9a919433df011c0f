# A cache kept the writes of an aborted transaction

**Showed.** A file was written through a cache within `with spec.transaction`, which failed. The cache went on giving the aborted bytes, and a read-modify-write committed them.

**Cause.** A close or a download put its copy in the cache, whatever became of the transaction.

**Fix.** A transaction that aborts, or whose commit raises, removes the copies that were made within it. [That does not cover `pactfs run` and tasks](cache-keeps-failed-runs-write.md).

**Test.** `test_a_cache_keeps_nothing_of_a_transaction_that_fails`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** All that a failed transaction downloaded into a cache's folder must be fetched again. A reader that is just opening such a copy can get an error.

**Attempt to break it.** An independent tester ran 31 aborted transactions through `simplecache` and `filecache`, writing through the cache or beneath it and reading in three ways. Without compression the cache always gave the committed content afterwards. With `compression="gzip"` both caches kept aborted bytes, as they did before the fix ([compressed-cache-keeps-aborted-write](compressed-cache-keeps-aborted-write.md)).

**Found by.** An independent tester of recent fixes.
