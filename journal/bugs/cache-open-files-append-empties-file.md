# An append by `open_files` through a cache replaced the file

**Showed.** `fsspec.open_files(["simplecache::pactfs:///log"], "ab")` left only the appended bytes, without an error. The new test showed that a patch in mode `r+` was never uploaded.

**Cause.** fsspec's `open_many` downloads nothing for mode `a`, and we took a missing copy for an empty file. For `r+` it hands out the cache's copy itself.

**Fix.** An append [begins from the cluster's file, and is checked against it](cache-shared-by-processes-loses-appends.md). `open_many` opens files for `r+` as `open` does.

**Test.** `test_open_files_changes_a_file_that_its_cache_does_not_hold`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then exited 0.

**Cost.** None beyond that fix's.

**Attempt to break it.** An independent tester appended and patched by `open_files` through both caches, in binary and text and with an exception, and the old bytes were kept. With `compression="gzip"` it writes uncompressed bytes, as it did before, since fsspec's `open_many` ignores that option.

**Found by.** An independent tester of recent fixes.
