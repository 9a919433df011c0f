# Through a wrapper, a cache replaced a file in mode `create`

**Showed.** `pipe_file(mode="create")` replaced a file. No release had this.

**Cause.** The upload counted on the wrapper's `put` to pass `mode` on.

**Fix.** [Only a cache that stands directly on pactfs](../python-caches.md#what-lies-beneath) goes round the filesystem that it was given. Any other raises `FileExistsError` if the file exists, and else `Invalid`.

**Test.** `test_a_cache_that_is_not_directly_on_ours_saves_one_file_at_a_time`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
