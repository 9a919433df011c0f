# A large upload took all its parts, and could not be completed

**Showed.** With blocks of 1 MiB, 100 GiB were refused as `EntityTooLarge`. So was a copy of such a file over another key.

**Cause.** Each extent was an edit of the transaction, which holds 24 MiB.

**Fix.** A new file could already borrow the extents of one original, which are written ahead of the commit. It can now borrow from many. An object of over 8 GiB is made so, with the permissions of the one that it replaces.
We thought of joining the parts in several transactions. But they would count twice against the quota meanwhile, or else a refused completion would have changed them.

**Cost.** Such an overwrite makes a new inode, so a descriptor that is open on a mount keeps the old one. A new operation, in format 9.

**Test.** `test_an_object_of_more_blocks_than_one_commit_holds_is_completed_and_copied`, which failed before. `a_file_that_is_joined_from_clones_has_their_bytes` compares 200 random joins with a vector.

**Found by.** An independent test of the gateway.
