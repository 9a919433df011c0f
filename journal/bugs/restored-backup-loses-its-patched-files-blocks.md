# A restored backup lost its patched files' hidden blocks

**Showed.** After a second restore of one backup of the metadata, `fsck` called a patched file damaged and `wait-safe` never returned.

**Cause.** The file was folded during the first restore, before the backup's snapshot had been made again from the rows.

**Fix.** Nothing is folded or compacted while a restore is unfinished or the rows may be old.

**Cost.** None, since commits wait then too.

**Test.** `patches_are_folded_only_once_a_restore_has_been_finished`, which failed before.

**Found by.** An independent test of backups.
