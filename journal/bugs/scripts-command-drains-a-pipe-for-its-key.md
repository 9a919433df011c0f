# A script's file command reads its own input as a client file, and saves an empty file

**Showed.** A script was submitted with `PACTFS_CLUSTER=<(decrypt key)`, and so inherited `/dev/fd/63`. Its `pactfs put <(seq 1000) /result` replaced that file by an empty one, and the script completed.

**Cause.** `check_script_names_no_other_cluster` reads whatever the variable names to its end, and ignores that it is no client file.

**Fix.** The check reads only a regular file.

**Test.** `jobs::script_output::a_script_that_names_another_cluster_changes_nothing_in_its_own`, which fails without the fix.

**Cost.** None.

**Found by** an independent test of the fixes to scripts and backups.
