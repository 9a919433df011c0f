# Two backups of the metadata that begin in one millisecond can leave no file

**Showed.** Two runs of `admin backup DIR --keep 1` were started together, beside other commits. Once in some hundreds of tries one said that it had written its backup and exited 0, and the folder was empty. The earlier backup had gone too.

**Cause.** Both take the same name, and both are listed. The one that wrote the file prunes its twin, and removes the file that has the twin's name.

**Fix.** A file goes only if every listed backup of its name does. And the time in a name has nanoseconds, so that twins do not count twice.

**Test.** `restores::a_series_keeps_the_file_of_a_backup_that_stays_though_another_of_its_name_goes`, which fails without the fix.

**Cost.** Names are six digits longer, so a series' own name must be shorter than about 210 bytes, where 215 worked.

**Found by.** An independent test of the operator's tools.
