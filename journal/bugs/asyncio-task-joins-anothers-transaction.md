# One asyncio task's write by URL was lost when another task's transaction aborted

**Showed.** While one task waited inside `with spec.transaction`, another called `to_csv` with a URL, which returned. The first then failed, and the file was gone.

**Cause.** fsspec caches one filesystem for each thread, and tasks share their thread.

**Fix.** A cached filesystem whose transaction began in another context is not handed out. The task gets its own, and is treated as another thread is: it reads what has been committed,
may begin its own transaction, and is otherwise refused.

**Test.** `test_another_tasks_url_is_not_drawn_into_a_transaction`, in `integrations/python/tests/test_threads.py`, failed without the fix.

**Cost.** Such a task makes a new connection for each URL while the other's transaction is open. For unrelated writes it needs `join=False`.

**Attempt to break it.** An independent review only read it and ran its test under load. A task that took the cached filesystem before the transaction began holds `spec`
itself, which the guide says is covered.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
