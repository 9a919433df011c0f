# After Ctrl-C an fsspec transaction swallowed later writes

**Showed.** Ctrl-C skipped `end_transaction`, or a wrapper's `__exit__`. The program went on, and its later writes returned but never committed.

**Cause.** Only a `with` statement on the transaction itself was watched.

**Fix.** A transaction keeps the frames that were running as it began. If an exception has ended one, the next call aborts it and raises. [One case is left](unended-transaction-swallows-later-writes.md).

**Cost.** A transaction does not outlive a failure of the function that began it.

**Test.** `test_a_transaction_whose_function_was_interrupted_swallows_no_later_write`.

**Found by.** An independent test of the clients.

**An independent test of the fix** found that it left out coroutines and generators. They count now: see `test_a_transaction_whose_coroutine_failed_swallows_no_later_write`. Before Python 3.13, one that is cancelled where it waits may look as if it still waited, and so is missed.

**A second independent test** found that a dropped generator counted as a failure, and that another thread did not see a coroutine's failure. Both are mended, and `test_failed_calls.py` has them.
