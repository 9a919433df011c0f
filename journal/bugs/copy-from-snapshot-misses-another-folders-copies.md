# `cp --at` into another folder did not get that folder's copies

**Showed.** A tree with two copies, from a folder with four, was copied to another folder with four, and got two. Release 0.6.0 gave four. Coding was missed in the same way.

**Cause.** [An earlier fix](copy-from-snapshot-changes-coding-and-copies.md) took a tree that asked for less than its old folder to have declined as much from every folder.

**Fix.** That now holds only in the same folder, even if it has been renamed or made again. Any other folder's coding counts, and so do its copies if they are more than either the cluster's or the old folder's.

**Test.** `what_comes_back_into_another_folder_gets_what_that_folder_was_given`.

**Found by.** A reading of the fixes for 0.7.0.
