# A URL that was handed to a thread stood outside `with spec.transaction`

**Showed.** `pool.submit(frame.to_csv, url)` within the block committed at once, and outlived the abort.

**Cause.** Python passes no context to a thread, and does not record who started it or gave it work. That thread makes exactly the calls of one that has
nothing to do with the transaction, such as a logger, and was taken for one.

**Fix.** The request is ambiguous, so it is refused and changes nothing. While an fsspec transaction is open in the process, a change through fsspec
with the same cluster file that belongs to no transaction raises `Invalid`, which says how to take part and how to stay outside. Joining would have lost
a logger's saved files at an abort. Reads are left alone, and work that starts after the block has ended is no part of it.

**Test.** `test_a_url_that_is_handed_to_a_thread_never_escapes_the_transaction`, in `integrations/python/tests/test_threads.py`, tries ten kinds of change. All failed
without the fix. `test_a_thread_that_minds_its_own_business_is_left_alone` demanded the very behaviour of the bug. Its logger now passes `join=False`, and
it also checks the other ways of staying outside, after a commit as well as an abort.

**Cost.** An unrelated thread that writes through fsspec fails while another thread's transaction is open, unless it has a transaction of its own or
passes `join=False`. `pactfs.connect()` is unaffected.

**Attempt to break it.** An independent review wrote by URL with dask's threads, zarr and pyarrow's datasets, and none was refused. Work still escaped
[after an abort](pool-tasks-outlive-failed-transaction.md) and [in spawned processes](fsspec-url-in-child-process-escapes-transaction.md), which is now refused, and
[from a queue](queued-work-outlives-failed-transaction.md).

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
