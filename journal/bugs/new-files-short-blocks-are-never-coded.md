# A new file's short blocks were never coded

**Showed.** A file that one transaction made in pieces of 128 KiB stayed in three copies.

**Cause.** New files counted only fragments towards compaction, and not short blocks.

**Fix.** New and old files use one function.

**Cost.** None.

**Test.** `a_new_file_of_short_blocks_is_queued_to_have_them_joined`, which failed before.

**Found by.** An independent test of blocks and datanodes.
