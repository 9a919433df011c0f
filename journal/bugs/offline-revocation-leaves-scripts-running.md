# Revoking a user with `--dir` left her scripts running

**Showed.** After `user revoke --dir` and a restart, the user's batch script ran on, and submitted another that wrote as her.

**Cause.** The nodes' files revoke certificates. Jobs, scripts and mounts for all users show none of hers, and are checked only against the registry.

**Tried, and undone.** If a namenode answered, `--dir` revoked her in the registry too. But a name that is revoked there loses its groups, so the runbook's `user add` after a theft left her in none.
It also took 30 s with no quorum, and escaped `pactfs run`.

**Fix.** From format 7 each job and script keeps the generation that its key had by the files' list. A scheduler checks that against its own file, as it checks the registry, and ends those that are revoked.
Their times could not tell, since an old key works until the nodes restart.

**Test.** `revoking_a_key_in_the_nodes_files_ends_its_jobs_and_scripts_and_not_those_of_a_new_key`.

**Cost.** A few bytes for each job and script. Those from before format 7 have no generation, and still need the second command.

**Found by.** An independent test of the operator's tools, on 0.5.0.
