# A cache that is given a ready `DirFileSystem` refuses its first write

**Showed.** `filesystem("simplecache", fs=DirFileSystem(...))` refuses its first write with `Invalid`, or with `ValueError` in its transaction. Later writes work. 0.6.0 refuses them all.

**Cause.** Such a cache makes no call on pactfs until its first upload, by when it has written to the copy that all its users share.

**Fix.** None has been tried. A `DirFileSystem` does call pactfs as it is made, so it could be given a subclass whose `protocol` meets the cache.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
