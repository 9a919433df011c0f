# A revocation outlives a restore that is given up (open)

**Showed.** After `user revoke` during a restore, and then putting the old disks back, datanodes refuse a key that `user list` calls good, and new ones.

**Cause.** Nodes' lists never shrink, and the old history never learns from them.

**Fix.** None was tried.

**Cost.** None.

**Test.** `bugs/open/repeated-revocation-outlives-an-abandoned-restore`.

**Tried.** The coordinator committed, unasked, any revocation that two datanodes remembered. That mended this, but let two stolen datanodes' keys revoke any user, which is worse, so it was undone.

**Found by.** An independent test of the fixes to backups and snapshots.
