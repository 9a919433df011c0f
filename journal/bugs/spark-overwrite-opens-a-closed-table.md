# An overwrite of a table opens a closed partition (open)

**Showed.** After an overwrite, a table or partition of mode 750 had 755, and had lost its ACL. Spark does the same on a local disk.

**Cause.** The commit removed the folder and made another.

**Fix.** A folder that keeps anybody out, or has an ACL, is emptied in the commit. Folders within it are still made anew, so a closed partition does not outlast an overwrite of its whole table.

**Cost.** For such a folder the commit takes a request for each name in it, and is tried again after an append.

**Test.** `test_an_overwrite_leaves_a_closed_folder_closed`, which failed before. `test_an_overwrite_of_an_open_table_leaves_its_closed_partition_closed` is expected to fail.

**Found by.** Looking for others of the kind of [the staging folder's](spark-append-shows-a-closed-tables-rows-to-others.md).
