# Large commits fill a namenode that has little room, and it stays out

**Showed.** One namenode had 60 MiB free, and three clients each copied and removed 12 MiB of rows five times. Its disk filled, with 72 MiB of log. It was still out 40 s after the load had ended.

**Cause.** By reading, a few such commits fill the disk before [a flush](tight-member-fills-its-disk-with-its-log.md) has ended. The flush then finds no room, so the log is never trimmed.

**Fix.** A namenode that has been full for 5 s, with at least 16 MiB in its log and in unused pages, gives up its store and takes a checkpoint. If even an empty store does not fit, the log goes first (`replica/catch_up.rs`).
It does so only while the others serve without it, and once one has shown that it holds its last batch. Holding room back for the flush was not tried, since a batch's size does not bound the pages that it rewrites.

**Test.** `after_large_commits_have_filled_its_disk_with_its_log`.

**Cost.** A namenode whose disk something else has filled may also give its store up, and must then fetch all of it.

**Found by.** An independent attempt to break [an earlier fix](tight-member-fills-its-disk-with-its-log.md).
