# A cache's `exists` took an error for a missing file

**Showed.** `exists`, `isfile` and `isdir` on a cache answered no when pactfs raised.

**Cause.** A cache uses fsspec's own three, which catch every error.

**Fix.** They ask the filesystem beneath. See [the design, and its cost](../python-caches.md).

**Test.** `test_a_cache_does_not_take_an_error_for_a_missing_file`.

**Found by.** Reading, while its family was mended.
