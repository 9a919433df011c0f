# A cache kept the older of two downloads

**Showed.** Two threads read a file through `filecache` with `check_files`, and it was replaced between their starts. The cache went on giving the old content. It was new with [an earlier fix](cache-late-download-undoes-write.md).

**Cause.** A download gave way to any copy that had arrived since it began, even that of an earlier download. It had already recorded the new file's key, so the old bytes passed every check.

**Fix.** A download that finds a different copy has arrived fetches the file again, while nobody else may replace that copy, and keeps what it gets.

**Test.** `test_a_download_gives_way_to_no_older_copy`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** Downloads that overlap read both copies to compare them. If those differ there is a second download, and closes through that cache can wait for it.

**Attempt to break it.** An independent tester raced three reading threads against a replacement of the file, 126 times, through `simplecache` and `filecache` with `check_files`. No read was torn, and the cache always ended with the new content. Of 180 racing reads through `filecache`, 27 raised `TypeError`, which was not traced; the original reproduction puts such an error down to fsspec.

**Found by.** An independent tester of recent fixes.
