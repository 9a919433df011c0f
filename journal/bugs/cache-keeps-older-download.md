# A cache kept the older of two downloads

**Showed.** Two threads read a file through `filecache` with `check_files`, and it was replaced between their starts. The cache went on giving the old content. It was new with [an earlier fix](cache-late-download-undoes-write.md).

**Cause.** A download gave way to any copy that had arrived since it began, even that of an earlier download. It had already recorded the new file's key, so the old bytes passed every check.

**Fix.** A download that finds a different copy has arrived fetches the file again, while nobody else may replace that copy, and keeps what it gets.

**Test.** `test_a_download_gives_way_to_no_older_copy`, in `python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** Downloads that overlap read both copies to compare them. If those differ there is a second download, and closes through that cache can wait for it.

**Attempt to break it.** None yet.

**Found by.** An independent tester of recent fixes.
