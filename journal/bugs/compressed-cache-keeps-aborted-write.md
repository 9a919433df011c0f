# A cache with `compression` keeps what was read in an aborted transaction

**Showed.** With `compression="gzip"`, both caches went on giving bytes that had been read within a `with spec.transaction` that failed.

**Cause.** Probably fsspec unpacks straight into the cached copy, which [the fix before](cache-keeps-aborted-write.md) then does not hear of. That was not traced.

**Fix.** None has been tried.

**Test.** `test_nor_does_a_cache_that_unpacks`, in `integrations/python/tests/test_layers.py`, is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the fix before it.

It has since been settled by [Python's redesign](../python-without-guesses.md), which names its test.
