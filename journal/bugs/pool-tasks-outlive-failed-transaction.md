# A pool's remaining tasks committed after their transaction had failed

**Showed.** In `with ThreadPoolExecutor() as pool, spec.transaction`, one task of four failed and the block aborted. The other three then wrote through `spec`, and each
file committed by itself.

**Cause.** Only work that carried the block's `contextvars` remembered its failure.

**Fix.** Threads and pool tasks are marked as a block hands them out. Once it has failed, their changes through fsspec raise
`Invalid`, also during a retry. Later tasks on the same threads are free. Work that a block did not wait for, though it succeeded, is no part of it.
[Other queues are not covered](queued-work-outlives-failed-transaction.md).

**Test.** `test_a_pools_tasks_commit_nothing_…` and `test_a_thread_commits_nothing_…`, in `integrations/python/tests/test_workers.py`, failed without the fix. The program above then left nothing.

**Cost.** A thread or task that the failed block began for unrelated work needs `join=False` or a transaction of its own, for as long as it lives.

**Attempt to break it.** An independent review found that the first form of this fix, a scan of the heap, [harmed sound programs](tracking-of-late-work-harms-sound-programs.md), and replaced it.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
