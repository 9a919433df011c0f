# A checked cache decompresses the old copy of a cache beneath it

**Showed.** A checked `filecache` with `compression`, over another cache, gives old bytes. So it is in 0.6.0.

**Cause.** It downloads by the inner cache's `_open`, and files that copy under pactfs's new key.

**Fix.** None has been tried.

**Ended in 0.8.0.** A cache over another cache [is refused](../caches-only-read.md).

**Test.** `test_a_cache_over_another_is_refused`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
