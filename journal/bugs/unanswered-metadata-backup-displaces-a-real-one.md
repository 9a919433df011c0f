# A backup of the metadata that got no answer counts among the newest, and frees a real one

**Showed.** Two namenodes paused as `admin backup DIR --keep 3` asked for its backup to be listed. It exited 1 and left no file, but was listed when they woke. The real files were moved elsewhere after each run, and the first of only three was freed.

**Cause.** `write` leaves its marker and exits 3 only for errors after `Keep` is answered. If `Keep` itself fails, the partial file is removed.

**Fix.** A run that gets no answer then leaves the same empty file as one that fails later, and exits 3.

**Test.** `restores::a_backup_that_is_not_told_whether_it_is_listed_takes_no_place_in_its_series`, which fails without the fix.

**Cost.** None.

**Found by** an independent test of the fixes to scripts and backups.
