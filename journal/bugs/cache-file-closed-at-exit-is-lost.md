# A cache's file that was closed at exit was lost

**Showed.** An `atexit` handler that was older than the cache closed a file. The close failed, the old file stayed, and the process exited 0.

**Cause.** Our own handler had removed the drafts. With a temporary cache, fsspec's finalizer does the same, in 0.6.0 too.

**Fix.** Both folders are removed by the native module's `on_exit`, after all Python has run.

**Test.** `test_a_handler_that_is_older_than_the_cache_can_save_a_file_at_exit`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
