# In a script, a `--cluster` that is a pipe, a folder or an empty file can be ignored

**Showed.** A script exported `PACTFS_CLUSTER` and passed the same to `--cluster`, meaning a scratch cluster. That was a pipe with the right key, the cluster's folder, or an empty file. Each `rm` removed the file from the script's own cluster, and exited 0.

**Cause.** `check_typed_cluster` asks only whether the name can be read. `check_script_names_no_other_cluster` passes whatever it cannot load, and `run_link` takes the flag for none.

**Fix.** Such a name must be a regular file that loads.

**Test.** `jobs::script_output::a_script_that_names_another_cluster_changes_nothing_in_its_own`, which fails without the fix.

**Cost.** None.

**Found by** an independent test of the fixes to scripts and backups.
