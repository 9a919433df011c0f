# fsspec's `copy` let in whom the replaced file kept out

**Showed.** A user whom an ACL's entry refused could read the copy. So could everybody, if the target was a link into a private folder.

**Cause.** Narrowing the mode could empty the mask, under which no entry counts. And the mode was that of the link's file, without the folders that guarded it.

**Fix.** If the mask is emptied, everybody else's rights are too. A copy that replaces a link is private unless all may pass through the folders on the way to that link's file.

**Cost.** Some copies are more closed than they need be.

**Test.** `test_a_copy_keeps_out_whom_an_entry_or_the_folder_behind_a_link_kept_out`, which failed before.

**Found by.** An independent test of the change that made `copy` keep a replaced file's rights.
