# A Spark query with a filter on a partition saw half of an INSERT

**Showed.** A table had one row before an `INSERT` that made a partition, and three after it. Between the commit and the catalog's update, `where day >= 1` counted two, with no error. A query with no filter waited.

**Cause.** Only our planner's strategy waited for the notice. For a filter on a partition's column, Spark's optimizer has listed the partitions before that runs.

**Fix.** The wait is now in the catalog's index, `SettledCatalogIndex`, which is put in place before the optimizer prunes. The strategy uses the same one.
Our first try changed nothing, since Spark keeps a plan's old node if the new one equals it, and any two indexes of one table are equal. An option now tells them apart.
A session that does not find the jar's list of services gets only the strategy, and so still has the bug.

**Test.** `test_a_query_of_some_partitions_waits_for_those_that_a_commit_has_added` failed in all three forms with that first try.

**Cost.** A filtered query asks the catalog twice, as others do.

**Found by.** An independent test of the clients and connectors.
