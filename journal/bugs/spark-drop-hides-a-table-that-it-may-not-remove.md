# Spark's `DROP TABLE` hides a table that it may not remove (open)

**Showed.** Plain use. New: the older jar passes. A warehouse is writable by a lab. Bob drops a table whose folder is Alice's, and in which he may remove nothing. On a disk, and with the older jar, her files stay where they are. Now her table is gone from its path, into a `.spark-staging-ID` that the guide says to remove.

**Cause.** `delete` in MountFileSystem.java renames the folder, which takes only a right to its parent, before it knows that it may empty it.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/spark-drop-hides-a-table-that-it-may-not-remove), which is expected to fail.

**Found by.** An independent test of the fixes to the connectors.
