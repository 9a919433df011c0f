# A cached Spark table was empty after `saveAsTable`

**Showed.** Queries gave only the partitions that the old and the new table had in common.

**Cause.** The draft's write planned the cached query anew while the catalog still had the old partitions.

**Fix.** Cached queries are planned again after the entries have been swapped.

**Cost.** None.

**Test.** `test_a_cached_table_has_the_rows_of_an_overwrite`.

**Found by.** An independent test of the clients.
