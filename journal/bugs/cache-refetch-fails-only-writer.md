# A reader's download failed the only writer of a cached file

**Showed.** An append's `close` raised `Conflict` after a reader had fetched the unchanged file again. It was new with [an earlier fix](cache-loses-overlapping-append.md).

**Cause.** The check compared the inode and time of the cache's copy, which a download changes too.

**Fix.** An append [begins from the cluster's file, and is checked against it](cache-shared-by-processes-loses-appends.md).

**Test.** `test_a_download_is_no_rival_to_an_append`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** None beyond that fix's.

**Attempt to break it.** An independent tester read the change, and appended through both caches with `check_files` and after `clear_cache`, with no needless `Conflict`. No reader was raced against the append.

**Found by.** An independent tester of recent fixes.
