# A Spark overwrite of a table at a link lost a partition

**Showed.** A partition with its own `LOCATION` below the link had no rows.

**Cause.** Its files went through the link that the commit replaced.

**Fix.** No path is resolved through a link that the commit removes.

**Test.** `test_an_overwrite_of_a_table_at_a_link_keeps_a_partition_that_is_placed_below_it`.

**Found by.** An independent test of [the fix that caused it](spark-overwrite-removes-a-links-target.md). No release had it.
