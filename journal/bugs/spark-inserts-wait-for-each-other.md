# Two Spark drivers that have cached a table wait for each other

**Showed.** Each inserted a new partition, and waited a minute. Both succeeded, and a cache was dropped. Seen once.

**Cause.** Each plans its cached query anew before it removes its own notice, and waits for the other's.

**Fix.** [A cached query lists its table only when it runs](spark-cached-query-misses-an-insert.md), so its reader waits, and the writer does not.

**Test.** `test_two_drivers_that_have_cached_a_table_do_not_wait_for_each_other`, in `test_caches.py`.

**Found by.** An independent test of the last fixes to Spark.
