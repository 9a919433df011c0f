# A revocation outlives a restore that is given up

**Showed.** After `user revoke` during a restore, and then putting the old disks back, datanodes refuse a key that `user list` calls good, and new ones.

**Cause.** Nodes' lists never shrink, and the old history never learns from them.

**Fix.** The coordinator commits any revocation of a user that [two datanodes remember](rollback-revives-revoked-keys.md) and its rows lack. `user list` then shows it, and `user add` issues a key that works.

**Test.** `a_revocation_in_a_restore_that_is_given_up_is_listed_and_a_new_key_works`.

**Cost.** The user needs a new key. A datanode that alone had heard of it refuses that user until it restarts.

**Found by.** An independent test of the fixes to backups and snapshots.
