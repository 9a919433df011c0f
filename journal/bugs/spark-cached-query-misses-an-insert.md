# A cached Spark query misses a confirmed insert

**Showed.** While one insert was adding a partition, two more went into an old one. All succeeded, and a cached query lacked the last. Under plain concurrent inserts it was wrong in 4 of 28 rounds, and in 3 of 36 with the jar of `0efe7ad2`.

**Cause.** By reading, the entry is out of the cache while Spark plans it anew, so later inserts do not refresh it. That race may be Spark's own, but [the wait of filtered queries](spark-filtered-query-sees-half-an-insert.md) widens it.

**Fix.** A plan that Spark's `CacheManager` makes now lists a catalog's partitions only when it first runs, through `LateIndex`. By then it is in the cache, so a later commit of that driver clears it, and an earlier one is in its listing.
The writer no longer lists or waits after its commit.
Our first try deadlocked for a minute: a reader waited for the notice with the cache's lock, which the writer needs before it removes that. So a reader of an empty cache now waits as it is planned. If it meets a notice of its own driver later, it waits only until the catalog has that insert's partitions, and beside `saveAsTable` it fails with "read it again".
We rejected skipping the wait, which would cache half of another's insert, and listing late in every query, which would cost them all their pruned sizes.
Only the call stack says what a plan is for. If Spark planned on another thread, the old behaviour would return, and the tests would fail.

**Cost.** Until it is filled, a cached query has the size of its whole table in Spark's estimates. One that is cached lazily has the files of its first use.
Spark remembers a plan's failure, so if that late listing fails, the cached query can go on failing until the next write or `REFRESH TABLE`.

**Not covered.** A table with no partitions, or one read by path, is listed by Spark as it refreshes the cache. By reading, Spark's own short race remains there; we have not seen it.

**Test.** `test_a_cached_query_has_the_inserts_that_came_while_another_added_a_partition`, in `test_caches.py`. `test_a_cache_that_is_filled_just_after_a_commit_waits_for_its_partitions` and the next show that the wait has only moved.

**Found by.** An independent test of the last fixes to Spark.
