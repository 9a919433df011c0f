# Spark's files ignored their partition's own group

**Showed.** A file that was appended to a set-group-id partition got the group that its table's folder passes on. So it was with copies and coding.

**Cause.** Files are made in one staging folder, and a rename keeps what they got there.

**Fix.** Where a folder passes on something other than the staging folder does, the commit copies its files into place, which moves no bytes. Copying all would make every commit larger. Staging within each partition would leave litter there after a crash.

**Cost.** One more `pactfs batch` and one `stat` for each folder. A copy never has fewer copies or less coding than its table's folder gave it.

**Test.** `test_files_get_what_their_own_partition_passes_on`.

**Found by.** Reading, while [its family](spark-append-ignores-the-tables-group-and-copies.md) was mended.
