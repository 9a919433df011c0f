# A Spark insert commits and then fails, beside a dead driver's notice

**Showed.** With a filtered query of the table cached, and a notice that no driver would remove, an insert committed and failed a minute later without saying so. A retry would double its rows. Seen once. The jar of `0efe7ad2` passes.

**Cause.** By reading, Spark plans the cached query anew after the commit, and [the wait of filtered queries](spark-filtered-query-sees-half-an-insert.md) fails there.

**Fix.** None has been tried.

A later listing was [tried, and undone](spark-cached-query-misses-an-insert.md).

**Ended in 0.8.0.** [Partitions now come from the folder](../spark-without-the-catalog.md), and no query waits for a notice.

**Test.** `test_a_tables_partitions_are_those_of_its_folder`.

**Found by.** An independent test of the last fixes to Spark.
