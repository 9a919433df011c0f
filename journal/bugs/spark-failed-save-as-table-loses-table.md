# A failed `saveAsTable` lost the old table

**Showed.** A task failed in an overwrite, and the old table's files were gone.

**Cause.** Spark drops the table before the job starts, and the catalog removes its folder.

**Fix.** `TableOverwrite` takes that command's place. It writes an external table of another name to the same folder, whose commit replaces the files, and then swaps the entries in the catalog. Putting off `MountFileSystem.delete` was weighed, but would lose the catalog's entry, and a remote metastore removes folders by itself.

**Cost.** An overwrite in the format `hive` is refused, since its writers do not use the commit protocol.

**Test.** `test_save_as_table_keeps_the_old_table_until_the_new_one_commits`, with Spark's own catalog and an embedded Hive metastore.

**Found by.** An independent test of the clients.

**An independent test of the fix** found that it skipped Spark's check that a new managed folder is empty, kept old partitions in the dynamic mode, failed on no partitions, and let two overwrites collide in the catalog. The check is back, the write is static, and one driver's overwrites take turns. Two drivers can still collide, and the error then says that the files have committed. The last two tests of `test_tables.py` show these.

**A second independent test** found old partitions kept if `path` named the managed table's own folder. That write is static too.
