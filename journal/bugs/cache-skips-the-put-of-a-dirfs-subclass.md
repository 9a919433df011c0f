# A cache skipped the `put` of a subclass of `DirFileSystem`

**Showed.** A subclass that compresses had plain bytes stored. No release had this.

**Cause.** The upload stepped over every instance of `DirFileSystem`.

**Fix.** It steps over one only if its class overrides no method. Any other gets fsspec's own call of `put`.

**Cost.** `simplecache`'s transaction refuses writes through such a subclass, as through any other wrapper.

**Test.** `test_a_wrappers_own_put_is_never_skipped` and the next.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
