# A partitioned dataset that was written by URL escaped its transaction

**Showed.** If `spec` had any option, such as a timeout, `to_parquet(url, partition_cols=...)` within `with spec.transaction` committed each file at
once.

**Cause.** The URL gave another instance, which found the transaction through `contextvars`. pyarrow's threads have none.

**Fix.** An instance that is asked for within a transaction is `spec` itself, or a new one that takes part on every thread while that lasts.

**Test.** `test_a_url_is_in_the_transaction_on_pyarrows_threads_too`, in `integrations/python/tests/test_threads.py`, failed without the fix.

**Cost.** Within a transaction, each URL whose options differ from `spec`'s makes a client.

**Attempt to break it.** An independent review wrote 40 partitions by URL, with and without options on `spec` and on the URL. Each abort left
nothing, and each commit left all 40.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
