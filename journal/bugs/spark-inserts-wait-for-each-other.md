# Two Spark drivers that have cached a table wait for each other (open)

**Showed.** Each inserted a new partition, and waited a minute. Both succeeded, and a cache was dropped. Seen once.

**Cause.** Each plans its cached query anew before it removes its own notice, and waits for the other's.

**Fix.** None has been tried.

A later listing was [tried, and undone](spark-cached-query-misses-an-insert.md).

**Test.** `test_two_drivers_that_have_cached_a_table_do_not_wait_for_each_other`, in `slow_caches.py`, is expected to fail.

**Found by.** An independent test of the last fixes to Spark.
