# Spark's files ignore their partition's own group (open)

**Showed.** A file that is appended to a set-group-id partition gets the group that its table's folder passes on.

**Cause.** Files are made in one staging folder, and renamed into place.

**Fix.** None has been tried.

**Test.** `test_appended_files_get_their_partitions_own_group`, which is expected to fail.

**Found by.** Reading, while [its family](spark-append-ignores-the-tables-group-and-copies.md) was mended.
