# A Spark append to a partition with its own settings reaches the transaction's limit early (open)

**Showed.** An append of 50,000 small files fails at its commit, at the limit of 24 MiB, and changes nothing. The connector of 0.6.0 commits it. By `pactfs batch`, 60,000 renames commit, copies stop at 56,700 files, and copies with removals at 42,500.

**Cause.** Such a partition's files are [copied into place](spark-files-ignore-their-partitions-group.md), and each original is removed by name.

**Fix.** None has been tried. The copying stays, since the bug that it mends gave files to the wrong group, and this one is a clear error.

**Test.** [A script](../../bugs/slow/spark-append-to-a-partition-passes-the-transactions-limit), which takes six minutes.

**Found by.** An independent test of the Spark connector.
