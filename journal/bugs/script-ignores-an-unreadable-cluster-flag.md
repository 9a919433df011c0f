# In a script, a `--cluster` that cannot be read can be ignored

**Showed.** A script exported `PACTFS_CLUSTER=scratch.toml`, changed its folder, and ran `pactfs --cluster scratch.toml rm -r /data`. That removed the folder from its own cluster, and exited 0.

**Cause.** `Context::run_link` still takes a typed flag that equals the variable for no flag, and the check for another cluster passes a file that it cannot read.

**Fix.** The worker notes the submitter's name for the file in `PACTFS_SCRIPT_CLUSTER`. Any other that `--cluster` gives must be readable. A variable alone that names an unreadable file still means the script's own cluster, as the manual says.

**Test.** `jobs::script_output::a_script_that_names_another_cluster_changes_nothing_in_its_own`, which fails without the fix.

**Cost.** A script that sets the variable to another name of its unreadable file must not also pass that to `--cluster`.

**Found by** an independent test of the fixes to scripts and backups.
