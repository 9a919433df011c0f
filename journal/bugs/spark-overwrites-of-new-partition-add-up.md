# Two overwrites of a new partition added up

**Showed.** Two jobs ran one `INSERT OVERWRITE` at once, and the partition then had every row twice.

**Cause.** Spark tells the commit protocol of a folder to remove only if it exists as the job starts.

**Fix.** The protocol reads the partition from the command's plan, and always removes it. With `IF NOT EXISTS` it makes the folder, and so fails if another has.

**Cost.** The jar now depends on Spark SQL's internals.

**Test.** `test_two_overwrites_of_a_new_partition_leave_the_rows_of_one`.

**Found by.** An independent test of the clients.
