# A restore to another name exited 1 after it had made folders

**Showed.** It made the missing folders above its destination, was refused by a quota, and exited 1, which says that nothing changed.

**Cause.** Only the folders that come back under their own names were counted.

**Fix.** It exits 3 if the destination's folder was missing.

**Test.** `a_restore_that_stops_names_its_draft_and_exits_3_if_it_has_made_folders`.

**Found by.** An independent test of the fixes to backups and disks.
