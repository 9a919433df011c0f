# A cached file that was dropped was published within the next one for its path

**Showed.** A retry loop through `simplecache` or `filecache` saved its second attempt mixed with its first, and a dropped append's half record went in with the next. In text mode the retry failed instead, which was
new with [the last fix](fsspec-cache-heeds-few-signs.md). A `close` also published a file whose local `write` had failed, and mode `x` replaced a file.

**Cause.** All writers of a path shared the cache's one local file, and nothing watched its writes or passed its mode on.

**Fix.** Each writer has a draft of its own, which becomes the cache's copy when it closes whole, and is removed if it is dropped. A write that fails there spoils it, and `x` is uploaded as a creation.

**Test.** `test_a_cached_file_that_is_dropped_…`, `…_after_a_write_has_failed` and `test_a_cache_replaces_no_file_in_mode_x`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** Modes `a` and `r+` first copy the local file. A cached file that is open for writing can no longer be pickled, and its `name` changes as it closes.

**Attempt to break it.** An independent tester wrote through both caches with pandas, pyarrow, NumPy, zipfile, `open_files`, a transaction and a forked child, and those held. It found that the fix causes a new bug: of appends or `r+` patches to one path that are open at once, only the last to close survives, so four threads lost 14 to 26 of 40 confirmed records ([cache-loses-overlapping-append](cache-loses-overlapping-append.md)). Once in 60 races of two `x` writers, the file held the bytes of the one that was refused.

**Found by.** An independent tester of recent fixes.
