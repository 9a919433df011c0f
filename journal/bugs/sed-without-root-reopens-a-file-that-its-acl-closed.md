# In a user namespace, `sed -i` and `cp -p` reopened a file that its ACL had closed

**Showed.** A group that had been taken off one file of a shared folder could read it again after an edit.

**Cause.** The new file inherited the folder's ACL, which the program could not see. Its `chmod 640` made `r` the mask of those entries.

**Fix.** There, a `chmod` that opens a private file gives its entries no more than everybody gets. See [the rules for copies](../closed-copies.md).

**Cost.** Such an edit also takes a file that was shared away from the groups that its ACL named.

**Test.** `a_mount_that_hides_groups_and_acls_gives_a_copys_rights_to_neither`, which failed before.

**Found by.** An independent test of rights.
