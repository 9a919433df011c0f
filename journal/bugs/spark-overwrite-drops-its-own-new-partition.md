# `saveAsTable` removed a partition that it had just written

**Showed.** The old table had a partition located in the new table's folder. The call succeeded, and those new files were gone.

**Cause.** Dropping a managed table removes its partitions' folders too, and only its own was compared with the new one.

**Fix.** Partitions that overlap the new folder leave the catalog first, and keep their data.

**Cost.** None.

**Test.** `test_dropping_the_old_table_spares_a_partition_of_the_new_one`.

**Found by.** An independent test of the clients.
