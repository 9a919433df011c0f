# `MSCK REPAIR TABLE` made a table unusable

**Showed.** It succeeded, and every later read and write of the table was refused.

**Cause.** It makes the catalog keep the table's partitions, whatever the setting is.

**Fix.** It is not on the list of the commands that are allowed on a mounted table of a file source. The refusal names `REFRESH TABLE`.

**Cost.** That refusal.

**Test.** `test_repair_table_is_refused_and_leaves_the_table_usable`, which came with the fix. Its script was run again for this record, and passes.

**Found by.** An independent test of Spark's connector.
