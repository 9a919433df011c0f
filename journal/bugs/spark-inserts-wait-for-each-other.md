# Two Spark drivers that have cached a table wait for each other

**Showed.** Each inserted a new partition, and waited a minute. Both succeeded, and a cache was dropped. Seen once.

**Cause.** Each plans its cached query anew before it removes its own notice, and waits for the other's.

**Fix.** None has been tried.

A later listing was [tried, and undone](spark-cached-query-misses-an-insert.md).

**Ended in 0.8.0.** [Partitions now come from the folder](../spark-without-the-catalog.md), and no query waits for a notice.

**Test.** `test_a_tables_partitions_are_those_of_its_folder`.

**Found by.** An independent test of the last fixes to Spark.
