# A cache's failed block leaves all later writes refused

**Showed.** With fsspec 2024.12, a new `filecache` over a `DirFileSystem` writes within its own transaction, which fails. Every later change by the filesystem beneath is then refused.

**Cause.** We refuse the upload of a cache that was met too late, and remove its local copy. The abort then fails to remove that copy again, and fsspec 2024.12's `complete` raises before it clears `_intrans`. Its cache of instances keeps the cache, where [a fix](caches-aborted-transaction-keeps-changes-over-a-wrapper.md), `19760e9a`, now finds it.

**Fix.** A copy that we remove leaves its transaction's list. If the refusal comes within `complete`, as for a file left open, it ends the transaction, as it already did for `simplecache`.
Our first try ended it where `check_none_has_transaction` refuses, which neither case reaches.

**Test.** `test_writes_work_again_after_the_block_of_a_cache_over_a_folder_has_failed`, in `test_wrappers.py`, failed with the older fsspec.

**Found by.** An independent test of the Python package's fixes.
