# Spark could not write a Hive table of text

**Showed.** With the guide's settings, an insert into a table that is `STORED AS TEXTFILE` failed: no file system for the scheme `pactfs-staged`. It passed in a JVM that had already written by our protocol.

**Cause.** The scheme is registered in each attempt's settings, and Hive's writer uses the job's.

**Fix.** Each attempt puts the file system in Hadoop's cache, where any settings find it.

**A lead.** For such a table the protocol commits into Hive's own staging folder, and Hive then moves the files. So its writes are probably not atomic. That was not tried.

**Test.** `test_an_insert_into_a_hive_table_of_text_is_stored`.

**Found by.** An independent test of the clients and connectors.
