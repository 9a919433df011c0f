# `simplecache`'s transaction refuses writes through a subclass or a wrapper

**Showed.** Over a `DirFileSystem` that overrides only `ls`, each write in it raises `Invalid`, and nothing is stored. 0.6.0 committed them at once. The same holds over a subclass of `PactFileSystem` or another cache, and for mode `x` and several `open_files`.

**Cause.** [Only a cache that stands directly on pactfs](../python-caches.md#what-lies-beneath) goes round the filesystem that it was given.

**Fix.** None. Going round them lost data, so the refusal is the lesser harm.

**Left to try.** None of these was built. The commit could call the wrapper's `put` within a real transaction, but reads in the block must see its files too. An overlay above the wrapper cannot know
two names for one file, so it would give old bytes. A real transaction from the first write would be exact, but its reads would conflict, and it could not be used in a task.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
