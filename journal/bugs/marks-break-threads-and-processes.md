# Marking a block's threads and processes broke some, and missed one kind

**Showed.** Inside `with spec.transaction`, a thread died with `TypeError` before it ran, if Sentry had been set up before `pactfs.fsspec` was imported. A spawned process died too, if its
`run` had a decorator that changes its name. Each process that had ended kept two descriptors until the next collection. And `Thread(target=pool.map, ...)` went unmarked, so its tasks committed after the block had failed.
An independent review found them.

**Cause.** [The mark](tracking-of-late-work-harms-sound-programs.md) replaced `run` for good with an object that held the bound method and passed any arguments on. A thread was taken for a pool's own if its target came from the pool's module.

**Fix.** The mark removes itself and then looks `run` up, and ignores further arguments. A target that is a method of a pool makes the thread that pool's user.

**Test.** In `python/tests/test_workers.py`, the four from `test_a_thread_that_only_calls_a_pool_…` on failed without the fix. With Sentry itself, the thread then ran, and was marked.

**Cost.** None.

**Attempt to break it.** None yet but its author's, who ran joblib's three backends and dask's threads and processes inside and outside a block.
