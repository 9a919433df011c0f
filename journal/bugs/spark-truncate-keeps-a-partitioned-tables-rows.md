# `TRUNCATE TABLE` kept a partitioned table's rows

**Showed.** It succeeded and removed nothing. Without partitions it removed file by file, as `DROP TABLE` did, and the folder lost its ACL.

**Cause.** Spark empties the partitions that the catalog lists, and here that lists none.

**Fix.** `Truncation` lists and empties the folder in one transaction. A first try removed the partitions' folders too. The random statements showed that Spark keeps those, and a closed one would have been opened. `MountFileSystem` hides a tree before it removes it. Spark's other commands on a mounted table must be on a list.

**Cost.** A command that is not on the list is refused.

**Test.** `test_truncate_empties_a_table_and_leaves_it_its_rights` and `test_a_dropped_table_goes_at_once`, which failed before. `test_random_statements_leave_the_rows_that_they_do_on_a_disk` looks for more.

**Found by.** An independent test of Spark's connector.
