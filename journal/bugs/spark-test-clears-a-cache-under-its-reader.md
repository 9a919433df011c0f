# A Spark test let a writer clear the cache under a slow reader

**Showed.** At a load of 190, `test_a_query_waits_while_save_as_table_has_committed_ahead_of_the_catalog` failed once with a cached table. Its reader got `FileNotFoundException` for the old files.

**Cause.** The test let the writer go on after four seconds, whether or not the reader had its answer. The writer then cleared the cache, and the reader filled it again from its listing of before the overwrite. The guide says that such a reader fails.

**Fix.** With a cached table the writer is held until the reader has its answer. The assertions are the same.

**Test.** That one. We did not make the failure repeat.

**Found by.** A run of the suite beside other load.
