# In a script, `run` refuses a command that names its submitter's own file

**Showed.** A pipeline that exports `PACTFS_CLUSTER` was run by `pactfs run` in a script. If that was submitted with `--export=NONE`, or with a relative path in the variable, every command was refused, though the file was the same.

**Cause.** `run_in_script` sets `PACTFS_TXN_CLUSTER` to a name that is empty or cannot be read, and `check_joinable` compares bytes.

**Fix.** That part of the first fix is undone. A command that joins a script's transaction makes the same check as one that begins it, which refuses only another cluster's file.

**Test.** `jobs::script_output::a_script_that_names_another_cluster_changes_nothing_in_its_own`, which fails without the fix.

**Cost.** None.

**Found by** an independent test of the fixes to scripts and backups.
