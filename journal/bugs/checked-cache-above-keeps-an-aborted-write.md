# A checked cache above a cache kept an aborted write

**Showed.** After `open_files` had read a draft through both, the checked `filecache` gave it even after the abort. No release had this. With no earlier download the call raised `AttributeError`, as in 0.6.0.

**Cause.** That download never reaches our `get`, so it was filed under the key that an earlier download had noted.

**Fix.** A noted key serves only the call that noted it. Any other download gets a key that nothing matches, and so is fetched again.

**Test.** `test_nor_does_a_checked_cache_above_keep_an_aborted_write_that_open_files_read`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
