# A rollback brought back snapshots and backups without their blocks, and named none

**Showed.** A snapshot and a backup of the metadata were deleted after the namenodes' disks had been copied. After the rollback both were back, unreadable. No command named them, and `wait-safe` waited for ever.

**Cause.** Only `admin restore` searched for what the older rows lack.

**Fix.** `admin accept-rollback` makes the same search, with or without `--yes`, and names the files and the snapshots. It deletes none: a snapshot that lacks one block may hold the last copy of another file, and this command has no
`--force` with which to spare it. So `admin backup list` shows such a backup until the operator has deleted it, as the runbook now says.

**Cost.** The command reads the table of blocks, and those of extents and names if a block is lost.

**Test.** `a_rollback_names_the_files_snapshots_and_backups_that_lack_blocks`, which failed before.

**Found by.** An independent test of the operator's tools.
