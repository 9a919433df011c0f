# In `simplecache`'s transaction, `read_text`, `read_bytes`, `get` and `size` miss its own writes, so updates can be lost (open)

**Showed.** In `simplecache`'s transaction, `read_text`, `read_bytes`, `get` and `size` miss its own writes, so updates can be lost.

**Cause.** The cache hands these calls to the filesystem beneath it.

**Fix.** None has been tried.

**Test.** `test_read_bytes_sees_the_writes_of_a_caches_transaction`, which is expected to fail.

**Found by.** An independent test of the clients.
