# Spark's insert of a new partition waited a minute for its own notice

**Showed.** If a query of the table was cached, such an insert took over 60 s, and then succeeded. [A fix](spark-filtered-query-sees-half-an-insert.md) had spread that to queries with filters.

**Cause.** Adding a partition plans cached queries anew, and they waited for the notice that is removed afterwards.

**Fix.** The thread that tells the catalog does not wait for its own notice.

**Test.** `test_an_insert_of_a_new_partition_does_not_wait_for_itself_if_the_table_is_cached`, which failed in both forms as its finder wrote it.

**Cost.** None.

**Found by.** An independent test of the fixes to Spark.
