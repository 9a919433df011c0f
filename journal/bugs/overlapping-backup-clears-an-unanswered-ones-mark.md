# A backup of the metadata removes the mark of an overlapping one that failed, which then frees a real one

**Showed.** Two runs of `admin backup DIR --keep 3` overlapped, with no commit between their starts. The first got no answer, and left its mark. The second removed the mark, but not the listed backup. The real files were moved elsewhere after each run, and the first of only three was freed.

**Cause.** `prune` removes marks by older name, but backups only by lower position.

**Fix.** No file of a backup goes while that stays listed, whether it is whole or a mark.

**Test.** `restores::a_series_keeps_the_mark_of_an_unfinished_backup_for_as_long_as_that_is_listed`, which fails without the fix.

**Cost.** None.

**Found by** an independent test of the fixes to scripts and backups.
