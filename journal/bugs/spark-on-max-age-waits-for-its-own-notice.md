# Spark waited for a notice that only its mount remembered

**Showed.** With `--max-age`, a query after an `INSERT` of new partitions waited a minute and failed.

**Cause.** The notice was removed past the mount.

**Fix.** It is removed through the mount. A reader opens it, which asks the cluster, so other mounts do not wait either.

**Test.** `test_such_a_mount_does_not_keep_the_notice_of_new_partitions` and `test_a_query_does_not_wait_for_a_notice_that_only_its_mount_remembers`.

**Found by.** An independent test of [the fix that caused it](spark-reader-misses-new-partitions.md). No release had it.
