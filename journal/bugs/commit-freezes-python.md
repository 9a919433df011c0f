# A commit could freeze a Python process for good

**Showed.** In the promise check, `faults/run --harsh --seed 10301` had its Python client stop answering for 750 s with no fault on it, deaf to Ctrl-C. A stress program of ten threads then froze in four of five processes within 50 s.

**Cause.** [The guards against half a file](pyarrow-publishes-half-a-file.md) call `sys._current_frames` at every commit, and `sys._current_exceptions` when another thread closes a file. CPython 3.11 keeps its list of threads locked
while those allocate. If a collection starts then, and a finalizer lets another thread run that starts, ends or commits, each waits for what the other holds.

**Fix.** Both calls are made with the collector off. It is turned off and on again within one call into C, so that neither a thread nor an interrupt can leave it off.

**Test.** `test_a_finalizer_may_start_a_thread_at_any_moment`, in `python/tests/test_collector.py`. Both of its cases hung without the fix. With it, none of five stress processes froze in 40 s.

**Cost.** None.

**Attempt to break it.** None yet.
