# Going back to 0.4.0 left a second record of a backup's target

**Showed.** `status` listed the target twice, and `forget` could not remove one.

**Cause.** [The fix for targets with one address](two-s3-servers-share-one-alert.md) renamed the record's file.

**Fix.** The file keeps its name, and the host is a key in its note.

**Cost.** None.

**Test.** The end of `targets_with_one_address_on_two_machines_are_watched_apart`.

**Found by.** An independent test of the fixes to backups and snapshots.
