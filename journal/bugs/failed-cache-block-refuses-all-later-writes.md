# A cache's failed block leaves all later writes refused (open)

**Showed.** With fsspec 2024.12, a new `filecache` over a `DirFileSystem` writes within its own transaction, which fails. Every later change by the filesystem beneath is then refused.

**Cause.** fsspec's `complete` raises before it clears `_intrans`, and its cache of instances keeps the cache. [A fix](caches-aborted-transaction-keeps-changes-over-a-wrapper.md), `19760e9a`, now finds it there. We keep that fix, since its bug was a loss.

**Fix.** None has been tried. fsspec 2027.1 does not show it.

**Test.** `test_writes_work_again_after_the_block_of_a_cache_over_a_folder_has_failed` is expected to fail with the older fsspec.

**Found by.** An independent test of the Python package's fixes.
