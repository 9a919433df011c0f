# A Spark query beside `saveAsTable` got part of the new table

**Showed.** Rows 10 and 20 were overwritten by 21 and 31. Between the commit and the catalog's update a query gave 21 alone: the new files in the old partitions.

**Cause.** The overwrite writes under a draft's name, so its commit left no notice for the old name's readers.

**Fix.** An overwrite of a table's own folder commits a notice, and removes it once the entries have been swapped. Its own thread does not wait for that, since Spark plans cached queries anew on it.
A query that was analysed before the swap still has the old columns, as a kept DataFrame does.

**Test.** `test_a_query_waits_while_save_as_table_has_committed_ahead_of_the_catalog` failed without the fix, with both catalogs.

**Cost.** Queries wait for the swap. If the driver is killed within it, they fail until the table is repaired.

**Found by.** An independent test of the clients and connectors.
