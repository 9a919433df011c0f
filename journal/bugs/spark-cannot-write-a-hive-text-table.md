# Spark cannot write a Hive table of text (open)

**Showed.** With the guide's settings, an insert into a table that is `STORED AS TEXTFILE` fails: no file system for the scheme `pactfs-staged`. Spark's own protocol passes.

**Cause.** The scheme is registered in each attempt's settings, and Hive's writer uses the job's.

**Fix.** None. Registering it everywhere is one line, but for such a table the protocol commits only into Hive's own staging folder. Hive then removes the old files and moves the new ones in, one by one.
So a clear error would become a write that readers can see half of, and an overwrite that can lose the old table. That is reasoned, and was not tried.

**Test.** `test_an_insert_into_a_hive_table_of_text_is_stored`, which is expected to fail.

**Found by.** An independent test of the clients and connectors.
