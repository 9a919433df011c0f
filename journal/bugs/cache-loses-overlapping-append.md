# Of two overlapping appends through a cache, one was lost

**Showed.** Four threads appended 40 records through `simplecache` or `filecache`. Every `close` returned, and 14 to 26 were gone. Two files in mode `r+` lost a patch likewise, and once a `close` uploaded its rival's bytes.

**Cause.** [Each writer's draft](cache-splices-dropped-file.md) began as a copy, and the last to close replaced the whole file. It was uploaded under the name that all share.

**Fix.** Files of one path close in turn. One whose draft was taken from a copy that has since changed raises `Conflict`. The draft is uploaded first, and renamed afterwards.

**Test.** `test_of_two_that_change_one_cached_file_at_once_the_later_is_refused`, in `integrations/python/tests/test_layers.py`, failed without the fix. The reproduction then met that `Conflict`; made to allow for it, it lost no record.

**Cost.** Overlapping appends through one cache conflict, as those without one do not. A cache still cannot know of changes that did not go through it.

**Attempt to break it.** An independent tester still lost appends [among processes](cache-shared-by-processes-loses-appends.md), [after a late download](cache-late-download-undoes-write.md) and [by `open_files`](cache-open-files-append-empties-file.md),
and found [a needless `Conflict`](cache-refetch-fails-only-writer.md). All are fixed, and the check is now against the cluster's file.
An independent tester appended through `simplecache` and `filecache` from threads and processes. Threads on a warm cache lost nothing, but appends were still lost when the file was being downloaded meanwhile, or when processes shared the cache's folder, and `fsspec.open_files` in mode `a` replaced an uncached file with the new bytes alone; all three are older than the fix. The fix itself makes a lone appender's `close` raise `Conflict` if a reader fetches an expired copy again.

**Found by.** An independent tester of recent fixes.
