# A cache can show writes that never committed

**Showed.** A command under `pactfs run` wrote a file through a cache with a named folder, and failed. A later reader of that cache got the aborted bytes. By the code, so it is with a failed task attempt, a process that is killed in a transaction, and a cache's other users while one is open.

**Cause.** A cache holds one copy of each path, for all its users. [Copies are removed when a transaction fails](cache-keeps-aborted-write.md), but only by a process that sees it fail.

**Fix.** Still open. Keeping a transaction's copies in a folder of its own would close it; that has not been tried. Removing the copy at each close would miss later downloads, and take it from under other readers.

**Test.** `test_a_cache_keeps_nothing_of_a_run_that_fails`, in `integrations/python/tests/test_layers.py`, is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of recent fixes, from the code.

It has since been settled by [Python's redesign](../python-without-guesses.md), which names its test.
