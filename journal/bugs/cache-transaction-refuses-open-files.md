# In `simplecache`'s transaction, writing by `fsspec.open_files` raises `Invalid` (open)

**Showed.** In `simplecache`'s transaction, writing by `fsspec.open_files` raises `Invalid`.

**Cause.** `commit_many` uploads at once, which the transaction could not undo.

**Fix.** None has been tried.

**Test.** `test_open_files_commit_with_a_caches_transaction`, which is expected to fail.

**Found by.** An independent test of the clients.
