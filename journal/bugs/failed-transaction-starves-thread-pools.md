# A failed fsspec transaction kept pools from starting threads

**Showed.** Tasks that waited for each other then hung, in any `ThreadPoolExecutor`.

**Cause.** Each barrier made its pool count one more idle thread.

**Fix.** A barrier takes one from that count, as `submit` does. Before Python 3.13 there are no barriers, and the thread's variables are read instead. That can miss an item whose thread was interrupted between taking it and naming it.

**Test.** `test_a_pool_still_starts_threads_after_a_block_has_failed`.

**Found by.** An independent test of [the fix that caused it](queued-url-outlives-failed-transaction.md). No release had it.
