# Keeping track of a block's late work slowed or stopped sound programs

**Showed.** With a thread pool and 5 million objects, a small transaction took 106 ms of CPU. After one failed block, a `ThreadPool`, an event loop or a worker of anyio's
that had started during it could never write again, nor could a thread that an unrelated one had started. Without `os.memfd_create`, no fsspec transaction could begin.

**Cause.** [The fix for late tasks](pool-tasks-outlive-failed-transaction.md) scanned the heap as each block began, and went by a thread's age, not by whose work it did.
A Python that is built for an old glibc lacks that function.

**Fix.** Work is marked as it is handed out, in its `contextvars`, and a pool's own workers are not marked. That transaction now takes 1 ms. A removed temporary file can
stand in for the descriptor.

**Test.** In `integrations/python/tests/test_workers.py`, the five from `test_a_pool_that_a_failed_block_started_serves_its_retry` on failed without the fix.

**Cost.** That of [the marks](queued-work-outlives-failed-transaction.md). What an older thread hands to a pool is no longer barred, even if the block had asked for it by a
queue of its own. A thread that the failed block started, and that serves such a queue, is still refused for as long as it lives.

**Attempt to break it.** An independent review used the wrapped calls inside and outside a block, on Python 3.10, 3.11 and 3.13: keyword arguments, subclasses, `spawn`, pickling, asyncio's executors and a reload.
Nothing differed outside one. Inside, [the marks on threads and processes broke sound programs](marks-break-threads-and-processes.md), which is fixed. Python 3.14 was not tried.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
