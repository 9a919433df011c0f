# A checked cache decompresses the old copy of a cache beneath it (open)

**Showed.** A checked `filecache` with `compression`, over another cache, gives old bytes. So it is in 0.6.0.

**Cause.** It downloads by the inner cache's `_open`, and files that copy under pactfs's new key.

**Fix.** None has been tried.

**Test.** `test_a_checked_cache_that_decompresses_gives_no_old_copy_of_a_cache_beneath`, which is expected to fail.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
