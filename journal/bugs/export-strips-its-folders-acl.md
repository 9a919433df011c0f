# `export` stripped the ACL of the folder that it was given

**Showed.** An account that a local folder's ACL kept out could then read all that the folder had held.

**Cause.** The top was stamped like any folder of the copy.

**Fix.** A top that has names or an ACL of its own is never opened further, and the command says so.

**Cost.** Such a top must be opened by hand.

**Test.** `a_folder_that_has_things_of_its_own_is_not_opened_by_a_copy_into_it`, which failed before.

**Found by.** An independent test of rights.
