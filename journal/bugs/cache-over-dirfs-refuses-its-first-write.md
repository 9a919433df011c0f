# A cache that is given a ready `DirFileSystem` refuses its first write (open)

**Showed.** `filesystem("simplecache", fs=DirFileSystem(...))` refuses its first write with `Invalid`, or with `ValueError` in its transaction. Later writes work. 0.6.0 refuses them all.

**Cause.** Such a cache makes no call on pactfs until its first upload, by when it has written to the copy that all its users share.

**Fix.** None has been tried. A `DirFileSystem` does call pactfs as it is made, so it could be given a subclass whose `protocol` meets the cache.

**Test.** `test_a_cache_that_is_given_a_ready_wrapper_takes_its_first_write`, which is expected to fail.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
