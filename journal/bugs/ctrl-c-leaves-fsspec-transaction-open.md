# Ctrl-C left `with spec.transaction` open, and later writes were lost in it

**Showed.** A block ended with a long product of matrices, and Ctrl-C came during that. The program caught it, as a notebook does. Its next `spec.pipe` returned, and was never saved.

**Cause.** Python raises a pending interrupt as the next function begins, and that was `__exit__`. There were a dozen such points as a block begins and ends. At some, a descriptor leaked
that barred child processes for good.

**Fix.** A `with` statement takes its `__exit__` before it enters, and drops it however it ends. When that is dropped, a transaction that is still open is aborted. Leaving can be repeated,
and a leaked descriptor is empty, and counts for nothing. An `ExitStack` takes the class's method and `start_transaction` takes none, so those are as they were: the program must end them.

**Test.** `test_ctrl_c_at_the_edge_of_a_block_…`, in `integrations/python/tests/test_quiet_failures.py`, interrupts at every call. It failed without the fix. The program above then saved its file.

**Cost.** None.

**Attempt to break it.** An independent review interrupted the end of `with spec.start_transaction()`, of an `ExitStack` and of `end_transaction`. The first is fixed, and
[the others are open](ctrl-c-leaves-started-transaction-open.md).

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
