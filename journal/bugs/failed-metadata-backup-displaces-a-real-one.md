# A backup of the metadata that failed counts among the newest, and frees a real one

**Showed.** Two runs of `admin backup DIR --keep 3` overlapped, and the later removed the earlier's partial file. The earlier then exited 1, but its backup was listed, with no file. The real files were moved elsewhere after each run. The next run freed the first of only three real backups.

**Cause.** A run that fails after `Keep` leaves its snapshot. Pruning knows a dead run only by its partial file, which has gone.

**Fix.** A run that fails once it is listed leaves an empty partial file, by which the next knows it for unfinished, and exits 3. We did not have it delete its snapshot, since two runs of one name can share that.
A run that is killed in the moment after it is listed, and whose partial file another has removed, still counts.

**Test.** `restores::a_backup_whose_partial_file_was_removed_takes_no_place_in_its_series`, which fails without the fix.

**Cost.** None.

**Found by.** An independent test of the operator's tools.
