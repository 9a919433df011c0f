# A log that was written through a cache was lost in silence

**Showed.** `logging.shutdown` closed the file at exit, and swallowed the error.

**Cause.** As for [any file that was closed at exit](cache-file-closed-at-exit-is-lost.md).

**Fix.** The same.

**Test.** `test_a_handler_that_is_older_than_the_cache_can_save_a_file_at_exit`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
