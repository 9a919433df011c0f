# Spark staged a closed table's rows in the open

**Showed.** While an append ran, anybody could read the new rows in `.spark-staging-ID`, beside the table.

**Cause.** The staging folder had mode 755, and the table's folder no longer guarded it.

**Fix.** It has mode 700. A first fix did that only for a closed table, which left open the rows of a closed partition.

**Cost.** Only its owner can remove one that a killed driver left.

**Test.** `test_the_rows_that_are_staged_for_a_closed_table_are_closed_too`, which came with the first fix, and `test_rows_for_a_closed_partition_of_an_open_table_are_staged_in_private`, which failed before the second.

**Found by.** An independent test of Spark's connector.
