# Some reads in `simplecache`'s transaction missed its own writes

**Showed.** `read_text`, `read_bytes`, `get`, `size` and `find` gave the committed state, so updates were lost.

**Cause.** The cache hands these calls to the filesystem beneath it.

**Fix.** During the transaction that is an overlay, which has its files. See [the design, and its cost](../python-caches.md).

**Test.** `test_a_caches_transaction_reads_what_its_commit_will_leave`.

**Found by.** An independent test of the clients.
