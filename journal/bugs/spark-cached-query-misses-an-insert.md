# A cached Spark query misses a confirmed insert (open)

**Showed.** While one insert was adding a partition, two more went into an old one. All succeeded, and a cached query lacked the last. Under plain concurrent inserts it was wrong in 4 of 28 rounds, and in 3 of 36 with the jar of `0efe7ad2`.

**Cause.** By reading, the entry is out of the cache while Spark plans it anew, so later inserts do not refresh it. That race may be Spark's own, but [the wait of filtered queries](spark-filtered-query-sees-half-an-insert.md) widens it.

**Fix.** None has been tried.

**Test.** `test_a_cached_query_has_the_inserts_that_came_while_another_added_a_partition`, in `slow_caches.py`, is expected to fail.

**Found by.** An independent test of the last fixes to Spark.
