# A late download into a cache undid a write

**Showed.** One thread fetched a file while another rewrote it. The cache then held the old content, and an append put that back in the cluster. Sixteen appenders to files that were not yet cached lost 67 records in 100 files.

**Cause.** A download replaced the cache's copy whenever it ended, and appends trusted that copy.

**Fix.** A download into a cache gives way to a copy that has arrived since it began. An append [begins from the cluster's file, and is checked against it](cache-shared-by-processes-loses-appends.md).

**Test.** `test_a_late_download_replaces_no_newer_copy`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** The end of a download can wait for an upload through the same cache.

**Attempt to break it.** An independent tester found a new bug that this causes: if the file is replaced between two downloads, the newer gives way to the older, and `filecache` with `check_files` goes on serving the old content ([cache-keeps-older-download](cache-keeps-older-download.md)). It showed in every round, and in none with the package before this fix.

**Found by.** An independent tester of recent fixes.
