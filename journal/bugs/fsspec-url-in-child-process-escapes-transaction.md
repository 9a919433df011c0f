# A URL that was handed to a spawned process stood outside `with spec.transaction`

**Showed.** `pool.submit(frame.to_csv, url)`, on a pool of spawned processes, committed at once.

**Cause.** The filesystem refuses to be pickled, but a URL is only a string, and the child knew of no transaction.

**Fix.** It is refused, as on a thread. An open transaction holds a descriptor that is named for its cluster file, and a child of `multiprocessing` looks for that
among its parent's before each change. Programs started by `subprocess` are not held back.

**Test.** `test_a_url_that_is_handed_to_a_process_never_escapes_the_transaction`, in `integrations/python/tests/test_workers.py`, failed without the fix.

**Cost.** Such a child lists its parent's descriptors before each change. For unrelated work while its parent has a transaction open, it needs `join=False` or
a transaction of its own. This needs Linux.

**Attempt to break it.** An independent review tried forked and spawned pools, joblib and dask. Children were free once the block had ended, which
let [waiting tasks commit](queued-work-outlives-failed-transaction.md), and the descriptor [could not be made on every Python](tracking-of-late-work-harms-sound-programs.md). Both are fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
