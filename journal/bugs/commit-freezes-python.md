# A commit could freeze a Python process for good

**Showed.** In the promise check, `verify/faults/run --harsh --seed 10301` had its Python client stop answering for 750 s with no fault on it, deaf to Ctrl-C. A stress program of ten threads then froze in four of five processes within 50 s.

**Cause.** [The guards against half a file](pyarrow-publishes-half-a-file.md) call `sys._current_frames` at every commit, and `sys._current_exceptions` when another thread closes a file. CPython 3.11 keeps its list of threads locked
while those allocate. If a collection starts then, and a finalizer lets another thread run that starts, ends or commits, each waits for what the other holds.

**Fix.** Both calls are made with the collector off. It is turned off and on again within one call into C, so that neither a thread nor an interrupt can leave it off.

**Test.** `test_a_finalizer_may_start_a_thread_at_any_moment`, in `integrations/python/tests/test_collector.py`. Both of its cases hung without the fix. With it, none of five stress processes froze in 40 s.

**Cost.** None.

**Attempt to break it.** An independent review reran the stress program, and none of three processes froze in 25 s. None of 27,000 interrupts left the collector off. An audit hook that raised did,
and that is fixed (`test_a_look_that_fails_leaves_the_collector_on`). By reading, an audit hook written in Python, or a program that turns the collector on and off from another thread, can still let a collection start in those calls.
The package's own locks cannot freeze it so: by reading, each is waited for without the GIL, or guards no Python code. Its other looks at threads had the same kind of mistake:
[one crashed](commit-crashes-in-a-collection.md), [one broke another thread's tuple](close-breaks-another-threads-tuple.md), and [one crashed in a finalizer](commit-crashes-in-a-finalizer.md).

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
