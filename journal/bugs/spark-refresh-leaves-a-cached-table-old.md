# A refresh leaves a cached table old (open)

**Showed.** After `CACHE TABLE` and an insert, it did not show what others had written. Spark does the same on a local disk.

**Cause.** An insert makes the session forget the table's listing, while the cache keeps the older one. A refresh lists only the session's again.

**Fix.** On a mounted table the statement also refreshes every cached plan by the table's path. The method `catalog.refreshTable` has no hook, and is as before.

**Cost.** One more listing of a cached table.

**Test.** `test_a_cached_table_that_has_been_written_to_is_refreshed_and_truncated`. It failed before.

**Still open.** That method still leaves it old. [A script](../../bugs/open/spark-refresh-leaves-a-cached-table-old) shows it.

**Found by.** `test_random_statements_leave_the_rows_that_they_do_on_a_disk`, which met it in our `TRUNCATE TABLE`.
