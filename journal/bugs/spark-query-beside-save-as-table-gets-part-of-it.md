# A Spark query beside `saveAsTable` gets part of the new table

**Showed.** Rows 10 and 20 were overwritten by 21 and 31. Between the commit and the catalog's update a query gave 21 alone: the new files in the old partitions.

**Cause.** The overwrite writes under a draft's name, so its commit left no notice for the old name's readers.

**Fix.** An overwrite of a table's own folder commits a notice, and removes it once the entries have been swapped. Its own thread does not wait for that, since Spark plans cached queries anew on it.
A query that was analysed before the swap still has the old columns, as a kept DataFrame does.

**Still open**, as an independent test of that fix showed, if the write shuffles. By reading, adaptive execution then commits on another thread, which does not know of the notice. A local property of Spark's context could carry it.
Readers of a table with no partitions never look for the notice, and read the new files with the old columns. That test also found that the notice stayed for good if the table's location was a link, which the commit replaces. Such an overwrite now leaves none, as before. A later test showed that this also drops the notice for links that the commit keeps: one on the local disk, or under a dynamic overwrite.

**Cost.** Queries wait for the swap. If the driver is killed within it, they fail until the table is repaired.

**Ended in 0.8.0.** `saveAsTable` [no longer replaces a table](../spark-without-the-catalog.md).

**Test.** `test_save_as_table_replaces_no_table_and_insert_into_does_so_whole`.

**Found by.** An independent test of the clients and connectors.
