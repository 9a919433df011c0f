# A Spark commit replaced one of its own files

**Showed.** A table that was partitioned by the hour lost the rows of one 02:00 on the night when the clocks went back.

**Cause.** Two values shared a folder, and Spark counts a task's files anew for each value. So both files had one final name.

**Fix.** The name also has the file's number within its task.

**Cost.** None.

**Test.** `test_two_partitions_with_one_folder_keep_their_files`.

**Found by.** An independent test of the clients.
