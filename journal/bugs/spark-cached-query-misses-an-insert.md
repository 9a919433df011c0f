# A cached Spark query misses a confirmed insert

**Showed.** While one insert was adding a partition, two more went into an old one. All succeeded, and a cached query lacked the last. Under plain concurrent inserts it was wrong in 4 of 28 rounds, and in 3 of 36 with the jar of `0efe7ad2`.

**Cause.** By reading, the entry is out of the cache while Spark plans it anew, so later inserts do not refresh it. That race may be Spark's own, but [the wait of filtered queries](spark-filtered-query-sees-half-an-insert.md) widens it.

**Fix.** None has been tried.

**Tried, and undone.** `da5cc972` had a cached query list its partitions when it first runs, and not when the writer plans it again. That ended this bug, [the failure after a commit](spark-insert-fails-after-its-commit.md) and most of [the wait of two drivers](spark-inserts-wait-for-each-other.md).
But an independent test of it found worse, each in every try and never with the old code:

- A cached query that scans a table twice listed each scan as its stage began, and so saw an insert in only one.
- Cancelling a cached query's first use, over 32 partitions, made all later ones fail.
- A cached frame failed after its external table was renamed.

A second try would need one listing for all of a plan's scans, which is not kept if it fails.

**Ended in 0.8.0.** [Partitions now come from the folder](../spark-without-the-catalog.md), so planning no longer waits. Three or four inserts at once then left a cached query wrong in 0 of 110 rounds. If Spark has a race of its own there, it is too narrow to show.

**Test.** `test_a_tables_partitions_are_those_of_its_folder` has a cached query, but nothing tests the race.

**Found by.** An independent test of the last fixes to Spark.
