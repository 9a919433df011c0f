# A revocation outlived a restore that was given up

**Showed.** After `user revoke` during a restore, and then putting the old disks back, datanodes refused a key that `user list` called good, and new ones.

**Cause.** Nodes' lists never shrink, and the old history never learnt from them.

**Fix.** The coordinator commits any revocation that a datanode [can prove](rollback-revives-a-nodes-key.md). So the user is revoked in the old history too, and a new key works.

**Tried.** Committing whatever two datanodes remembered. That let two stolen datanodes' keys revoke any user, and was undone.

**Test.** `a_revocation_in_a_restore_that_is_given_up_is_listed_and_a_new_key_works`.

**Found by.** An independent test of the fixes to backups and snapshots.
