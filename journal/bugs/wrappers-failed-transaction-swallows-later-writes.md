# A failed `@contextmanager` around `start_transaction` swallowed later writes

**Showed.** An exception from its block skipped `end_transaction`. Later writes returned, and were never saved.

**Cause.** A generator that ended at its `yield` was taken for dropped, but an exception that is thrown in ends it there too.

**Fix.** That holds only for iterators. The end of a context manager's generator at its `yield` is a failure, so the next call aborts the transaction and raises.

**Cost.** None.

**Test.** `test_but_not_a_context_manager_whose_block_fails`.

**Found by.** An independent test of the clients.
