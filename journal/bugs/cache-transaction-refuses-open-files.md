# `simplecache`'s transaction refused `open_files` and a file's `commit`

**Showed.** Both raised `Invalid`. They had worked in 0.5.0.

**Cause.** Both upload at once, which the transaction could not undo.

**Fix.** Both close their files, which then belong to the transaction. See [the design, and its cost](../python-caches.md).

**Test.** `test_open_files_and_commit_belong_to_a_caches_transaction`.

**Found by.** An independent test of the clients.
