# Marking a block's threads and processes broke some, and missed one kind

**Showed.** Inside `with spec.transaction`, a thread died with `TypeError` before it ran, if Sentry had been set up before `pactfs.fsspec` was imported. A spawned process died too, if its
`run` had a decorator that changes its name. Each process that had ended kept two descriptors until the next collection. And `Thread(target=pool.map, ...)` went unmarked, so its tasks committed after the block had failed.
An independent review found them.

**Cause.** [The mark](tracking-of-late-work-harms-sound-programs.md) replaced `run` for good with an object that held the bound method and passed any arguments on. A thread was taken for a pool's own if its target came from the pool's module.

**Fix.** The mark removes itself and then looks `run` up, and ignores further arguments. A target that is a method of a pool makes the thread that pool's user.

**Test.** In `integrations/python/tests/test_workers.py`, the four from `test_a_thread_that_only_calls_a_pool_…` on failed without the fix. With Sentry itself, the thread then ran, and was marked.

**Cost.** None.

**Attempt to break it.** An independent review ran, in blocks that committed and that failed: subclassed threads, timers, a process with `__getstate__`, pools and managers by `fork`, `spawn` and
`forkserver`, asyncio's executors, joblib, dask's schedulers and its distributed one, xarray, and work that was still running at exit. The fix held, but for a thread that keeps a data frame in `_target`,
which failed to start. That is fixed, and `test_a_thread_may_keep_anything_…` failed without it. A second `start` raises as usual, and leaves a harmless mark. Three older bugs showed:
[with Ctrl-C](ctrl-c-leaves-fsspec-transaction-open.md), [with asyncio](asyncio-task-joins-anothers-transaction.md) and [with forked pools](pool-forked-in-block-never-writes.md).

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
