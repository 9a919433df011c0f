# fsspec could not copy over another group's file

**Showed.** A guest in a lab's folder got "only an administrator may give" from `copy`. `get` had the same fault on a local disk.

**Cause.** The new file was given the old one's group, which only members may do.

**Fix.** If that is refused, `copy` names the group in the ACL, and `get` gives others only what everybody had.

**Cost.** None.

**Test.** `test_a_guest_copies_over_a_groups_file_which_stays_that_groups_to_read` and `test_a_download_by_somebody_outside_the_files_group_closes_it`, which failed before.

**Found by.** An independent test of the change that made `copy` keep a replaced file's rights.
