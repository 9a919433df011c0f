# A Spark append needed twice its quota

**Showed.** An append of 2.4 MB to a partition with a setting of its own failed under a quota of 3.5 MB. No release had this.

**Cause.** [The commit copies such files](spark-files-ignore-their-partitions-group.md), and the originals went with the staging tree, whose usage returns only afterwards.

**Fix.** The same transaction removes each original by name.

**Cost.** One more request in the commit for each file that is copied.

**Test.** `test_an_append_to_a_partition_with_its_own_setting_counts_once_towards_a_quota`.

**Found by.** An independent test of that fix.
