# `admin backup --keep` counted backups that had failed

**Showed.** Two runs failed at their last `fsync`, and the folder's files were moved away. The next run kept those two, and let go of three good ones.

**Cause.** Only the partial file told that a listed backup was unfinished.

**Fix.** The cluster has an empty file in `/.pactfs` from before a backup is listed until its file is durable. A backup with that mark counts only if its file is read whole.

**Cost.** Two small commits for each backup. A run that is killed just before it is listed leaves its mark.

**Test.** `a_backup_of_the_metadata_that_failed_late_does_not_count_wherever_the_files_have_gone`, which failed before.

**Found by.** A review of the last fixes for 0.7.0.
