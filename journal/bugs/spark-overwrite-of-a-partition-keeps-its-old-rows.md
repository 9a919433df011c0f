# An overwrite of a partition kept its old rows

**Showed.** pyarrow had written `tissue=bone%20marrow`. The overwrite removed only `tissue=bone marrow`, and readers took both for the partition.

**Cause.** A partition was known only by the name that Spark would give its folder.

**Fix.** `PartitionFolders` lists each level, and compares parsed names and values. Without a catalog the values are compared as text, since `007` and `7` may be two samples.
Each insert of a statement with several now knows its own partition. A partition that readers would take for hidden is refused.

**Cost.** One listing for each folder above an overwritten partition.

**Test.** `test_an_overwrite_replaces_every_folder_that_readers_take_for_its_partition` and `test_a_partition_that_readers_would_skip_is_refused`, which failed before.

**Found by.** An independent test of Spark's connector.
