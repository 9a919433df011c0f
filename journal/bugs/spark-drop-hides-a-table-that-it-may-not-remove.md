# `DROP TABLE` hid a table that its user could not remove

**Showed.** In a shared warehouse, Bob dropped a table whose folder was Alice's. He could remove none of her files, but they were all moved to a `.spark-staging-ID`, which the guide says to remove.

**Cause.** A tree is hidden by a rename before it is removed, and that takes a right only to its parent.

**Fix.** A folder that the user may not write in is not hidden. Hadoop's own code then does what it does on a disk.

**Cost.** One more request for each tree. If only a folder within it is closed, what is left stays hidden, and the error says where.

**Test.** `test_dropping_anothers_table_leaves_its_files_in_place`, which failed before.

**Found by.** An independent test of the connectors' fixes.
