# In a script, a piped key was refused even by commands that would use it

**Showed.** A script unset `PACTFS_SCRIPT`, set `PACTFS_CLUSTER=/dev/stdin`, and piped a sound key to `pactfs --cluster /dev/stdin mkdir`. That failed with "cannot read".

**Cause.** [The check of `--cluster`](script-ignores-a-cluster-flag-that-is-no-client-file.md) ran for every command.

**Fix.** It runs only where a command would take the script's rights in place of the file's.

**Cost.** None.

**Test.** `the_cluster_flag_may_name_the_submitters_file_or_a_piped_key` has this case and its sibling. It failed before, and so did the reproduction.

**Found by.** An independent test of the fixes to scripts and backups.
