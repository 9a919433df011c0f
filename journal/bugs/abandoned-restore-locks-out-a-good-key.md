# A restore that was given up locked out a good key

**Showed.** A user had been revoked and added again. After a restore was begun and the old disks were put back, datanodes refused her new key.

**Cause.** [The fix for revived keys](restore-revives-revoked-keys.md) at once revoked all keys that she might have been given since, and nodes' lists never shrink.

**Fix.** Until `--finish`, only what the datanodes remember is revoked.

**Cost.** Until then her new key works, though `user list` calls her revoked.

**Test.** `a_restore_that_is_given_up_revokes_no_key`.

**Found by.** An independent test of the fixes to backups and snapshots.
