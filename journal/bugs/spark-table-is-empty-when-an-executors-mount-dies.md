# Spark took a table for empty when an executor's mount had died

**Showed.** The mount on the only executor's machine was killed. A table of 40 partitions and 400 rows then counted 0, with no error.

**Cause.** Executors list a table that has over 32 partitions, and Spark takes a missing top folder for empty. The two listings of the double collect then agree.

**Fix.** The driver itself looks in each top folder in which Spark has found no file. If it finds one, the listing does not count, and the reader fails after ten.

**Cost.** One more listing of each empty partition, on the driver.

**Test.** `test_an_executor_with_no_mount_does_not_make_a_table_look_empty`, and `test_folders_that_spark_rightly_takes_for_empty_are_read`.

**Found by.** An independent test of the clients and connectors.
