# `saveAsTable` hid its commit if the catalog then refused the new table

**Showed.** Hive's metastore refused partitions called `s2` and `s2 `. The job failed with the metastore's own message, the old files had gone, and the table read as empty.

**Cause.** Spark makes the draft's entry after our commit, and only the swap that follows was known to come after it.

**Fix.** [The notice](spark-query-beside-save-as-table-gets-part-of-it.md) shows whether the commit was made. If so the error says that, and queries of a partitioned table fail until it is written again or mended.
An overwrite that shuffles leaves no notice, and so still hides its commit: that is part of the same open bug.
The new files are whole. The old ones have gone, as the program asked: no transaction spans the catalog, and asking it first could not rule out its failing later.

**Test.** `test_save_as_table_says_that_it_has_committed_if_the_catalog_then_refuses` failed without the fix.

**Cost.** None.

**Found by.** An independent test of the clients and connectors.
