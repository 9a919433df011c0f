# Through a wrapper, a cache saved part of `open_files`

**Showed.** After a failed upload one file was new and another old. No release had this.

**Cause.** Each file had a `put` of its own.

**Fix.** [Only a cache that stands directly on pactfs](../python-caches.md#what-lies-beneath) goes round the filesystem that it was given. Any other refuses to open several files for writing at once.

**Test.** `test_a_cache_that_is_not_directly_on_ours_saves_one_file_at_a_time`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
