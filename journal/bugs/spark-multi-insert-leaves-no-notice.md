# A Spark statement of several inserts left no notice

**Showed.** `FROM ... INSERT INTO a ... INSERT INTO b ...` added a row to an old partition and one to a new. Until the catalog had the new one, a query saw only the first.

**Cause.** `StaticPartition.runningInsert` looked only at the top of the running plan, which is then a union of the inserts.

**Fix.** The insert is found among those of the union by its output's path.

**A lead.** Of several `INSERT OVERWRITE ... PARTITION` into one table, nothing says which is running, and a wrong guess would remove another partition.
So by reading, such a statement still keeps the files that a rival job commits to its partition, if that did not exist at its start.

**Test.** `test_each_insert_of_one_statement_commits_a_notice_of_its_new_partitions`, and the next.

**Found by.** An independent test of the clients and connectors.
