# A cache skipped the methods of a subclass of `PactFileSystem`

**Showed.** A subclass that roots its paths had `/a` overwritten in place of `/project/a`, and its `get_file` and `put` were skipped. No release had this.

**Cause.** The transaction's overlay is a plain `Backend`, and the upload called `put_file` on any `Backend`.

**Fix.** [Only a cache that stands directly on pactfs](../python-caches.md#what-lies-beneath) goes round the filesystem that it was given. Any other calls `put`, and its transaction has no overlay and refuses writes.

**Test.** `test_a_subclass_of_ours_is_never_skipped` and the next.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
