# A copy by S3 let in whom its source kept out

**Showed.** A rename of a large file reopened it to a group of the folder's default ACL. Any copy of mode 640 went to its maker's first group, and a closed folder's key was copied open.

**Cause.** Parts carried only a mode, and a clone takes the group that a new file would.

**Fix.** One operation makes every copy, part and folder. It takes what the folder gives if that opens nothing, or else the source's group and ACL, or else a narrower mode.

**Cost.** A copy that only its group may read is no longer shared by its new folder's default ACL.

**Test.** `test_a_copy_lets_in_those_whom_its_source_does_and_no_others`, `test_a_copy_of_a_closed_folders_key_is_closed` in `verify/gateway`, which failed before. `test_a_copy_in_parts_is_no_more_open_than_its_source` now expects the source's ACL, where it expected mode 600.

**Found by.** An independent test of ACLs.
