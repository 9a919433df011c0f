# An insert that reported failure had committed

**Showed.** Old partitions were removed just after its commit. It failed with an error about a path, and whoever repeated it stored its rows twice.

**Cause.** Spark lists the table again after the commit, and nothing told that failure from an earlier one.

**Fix.** `MountedWrite` lies above each such command in the physical plan. After a failure that follows the commit it lists again, up to ten times, and then says that the rows have been committed.
A subclass of Spark's command was tried first. Java cannot extend those Scala classes.

**Cost.** Plans show one more node.

**Test.** `test_a_write_that_fails_after_its_commit_says_that_it_has_committed`, which failed before.

**Found by.** An independent test of Spark's connector.
