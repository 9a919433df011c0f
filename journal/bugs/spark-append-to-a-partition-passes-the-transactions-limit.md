# A Spark append to a partition with its own settings reached the transaction's limit early

**Showed.** An append of 50,000 small files failed at its commit, at the limit of 24 MiB, and changed nothing. The connector of 0.6.0 commits it. By `pactfs batch`, 60,000 renames commit, copies stop at 56,700 files, and copies with removals at 42,500.

**Cause.** Such a partition's files were [copied into place](spark-files-ignore-their-partitions-group.md) by the commit, and each original was removed by name.

**Fix.** They are now copied beforehand, 250 to a transaction, within the staging folder. They go into a folder that was made in the partition and moved out in one transaction, and so passes on what the partition does. The commit only renames.

**Cost.** One more transaction for each 250 such files. Such a partition's time changes even if the commit then fails. A job fails, and changes nothing, if another removes that partition just as the folder is to be made.

**Test.** `test_an_append_to_a_partition_with_its_own_setting_commits_by_one_request_for_each_file`.

**Found by.** An independent test of the Spark connector.
