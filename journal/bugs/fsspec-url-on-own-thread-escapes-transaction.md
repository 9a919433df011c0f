# A URL that is handed to a thread stands outside `with spec.transaction` (open)

**Showed.** `pool.submit(frame.to_csv, url)` within the block committed at once, and outlived the abort.

**Cause.** Python passes no context to a thread, and does not record who started it or gave it work.

**Fix.** None. That thread makes exactly the calls of one that has nothing to do with the transaction, such as a logger. Joining would lose the
logger's saved files at an abort, and refusing would fail sound programs at random. Telling them apart would take replacing `threading` and every pool
in the process. Give the thread `spec`, or run the program under `pactfs run`.

**Test.** `test_a_url_that_is_handed_to_a_thread_is_in_the_transaction`, in `python/tests/test_threads.py`, is expected to fail. The test before it is
the logger's case.

**Cost.** None.

**Attempt to break it.** None yet.
