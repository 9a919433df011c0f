# In a batch script, `--cluster` can be ignored, and the command acts on the wrong cluster

**Showed.** A script exported `PACTFS_CLUSTER=scratch.toml` and ran `pactfs --cluster scratch.toml rm -r /data`. That exited 0, and removed `/data` from the script's own cluster. So did `pactfs run -- env PACTFS_CLUSTER=scratch.toml pactfs rm -r /data`, which outside a script is refused. Without the variable the same flag goes to the scratch cluster.

**Cause.** `Context::run_link` takes any file that equals the present `PACTFS_CLUSTER` for the submitter's, so it cannot tell a typed flag from the variable. `run_in_script` sets no `PACTFS_TXN_CLUSTER`, so `check_joinable` takes whatever is inherited for the transaction's own. The manual says that the variable alone is ignored there, but not the flag.

**Fix.** Before a command acts with a script's rights it reads the file that the variable names, and fails if that is another cluster's. Slurm's commands do too. Using that cluster instead would have sent a script's `rm` there, where the manual had promised its own.
The first form of this [drained a pipe](scripts-command-drains-a-pipe-for-its-key.md), [refused the submitter's own file](scripts-run-refuses-its-submitters-own-file.md) and [missed an unreadable one](script-ignores-an-unreadable-cluster-flag.md).

**Test.** `jobs::script_output::a_script_that_names_another_cluster_changes_nothing_in_its_own`, which fails without the fix.

**Cost.** Each such command reads one more small file. A script that sets the variable to another cluster must unset it for commands that are meant for its own.

**Found by.** An independent test of the clients.
