# fsspec's caches uploaded a text file that had been dropped half way

**Showed.** A text file was opened through `simplecache` or `filecache`, written and dropped. It replaced the old file.

**Cause.** The text layer closes the cached copy as it is collected, and that uploads it.

**Fix.** Such an upload is left out, with the warning of any file that was never closed.

**Test.** `test_a_cache_of_fsspecs_uploads_no_file_that_was_dropped` failed without the fix, with and without a cycle.

**Cost.** An upload by a cached file's `close` scans the heap.

**Attempt to break it.** An independent review ended a cached file in 19 ways. A dropped text or buffered layer uploaded nothing, but
[other finalizers and the caches' transactions did](fsspec-cache-heeds-few-signs.md), which is fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
