# A relative path made a dynamic `saveAsTable` remove other partitions

**Showed.** `path="events"` was taken for the old table's folder of that name, so the overwrite replaced all of another.

**Cause.** We resolved it against the old table's folder, and Spark against the database's.

**Fix.** We do as Spark does.

**Cost.** None.

**Test.** `test_a_relative_path_is_not_taken_for_the_old_tables_folder`.

**Found by.** An independent test of the clients.
