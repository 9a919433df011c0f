# Processes that shared a cache lost appends

**Showed.** Four processes appended to one file through one cache folder. Of 134 records whose `close` returned, 81 were gone.

**Cause.** An append or a patch began from the cache's copy, was [checked only against that copy](cache-loses-overlapping-append.md) under a lock of one process, and replaced the whole file. So it also undid any change that the cache had not seen.

**Fix.** It begins from the cluster's file. Its `close` compares that file's digest with the one that it began from, and writes, in one transaction; a file that has only grown is appended to. A lock file orders the closes of
processes, which may share a transaction. `simplecache`'s own transaction, which uploads copies unchecked and never uploaded a patch, refuses both modes.

**Test.** `test_processes_that_share_a_cache_lose_no_change`, `test_a_change_through_a_cache_…` and `test_a_caches_transaction_makes_a_change_once_or_refuses_it`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** Each append or patch through a cache reads the whole file twice, besides fsspec's own download if it is not cached. They are refused in `simplecache`'s transaction, with a cache's `compression` option, and through
layers other than caches and `dir`. A cache's folder gains up to 64 empty lock files for each user. Processes of one transaction are ordered only if they share that folder and user, and it has `flock`.

**Attempt to break it.** An independent tester ran 30 kinds of plain use through both caches, among them pandas, gzip, zip, `dir` layers, links and four appending threads, and lost no append. Processes were not tried. A write within the transaction beneath the cache stays in the cache after an abort, as it did before ([cache-keeps-aborted-write](cache-keeps-aborted-write.md)).

**Found by.** An independent tester of recent fixes.
