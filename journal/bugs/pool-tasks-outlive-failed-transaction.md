# A pool's remaining tasks committed after their transaction had failed

**Showed.** In `with ThreadPoolExecutor() as pool, spec.transaction`, one task of four failed and the block aborted. The other three then wrote through `spec`, and each
file committed by itself.

**Cause.** Only work that carried the block's `contextvars` remembered its failure.

**Fix.** A transaction notes which threads and pool tasks exist as it begins. When it aborts, all newer ones are marked, and their changes through fsspec raise
`Invalid`, also during a retry. Later tasks on the same threads are free. Work that a block did not wait for, though it succeeded, is no part of it.
[Other queues are not covered](queued-work-outlives-failed-transaction.md).

**Test.** The two `test_…_commit…_nothing_once_…_has_failed` that pass, in `python/tests/test_workers.py`, failed without the fix. The program above then left nothing.

**Cost.** In a process that has a thread pool, beginning and aborting each scan the heap. An unrelated thread or task that began while the failed block was
open needs `join=False` or a transaction of its own, for as long as it lives.

**Attempt to break it.** None yet.
