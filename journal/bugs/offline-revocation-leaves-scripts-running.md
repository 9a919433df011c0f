# Revoking a user while the cluster is down leaves her scripts running (open)

**Showed.** After `user revoke --dir` and a restart, the user's batch script ran on, and submitted another that wrote as her.

**Cause.** The nodes' files revoke certificates. Jobs, scripts and mounts for all users show none of hers, and are checked only against the registry.

**Fixed so far.** If a namenode answers, `--dir` revokes her in the registry too. If none does, the command and the runbook say to do that once the cluster is up.
The test is `revoking_a_user_in_the_files_of_a_running_cluster_ends_her_scripts`.

**Cost.** A name that is revoked in the registry can be given out again only while the cluster is up.

**The rest is open.** Until that second command her scripts go on. A stored submitter does not say which generation of the files' list its certificate had, so her old scripts cannot be told from
those of a key that was issued since. Their times do not tell, since an old key works until the nodes restart. A fix must store that generation with each job and script, in a new format. That has not been tried.

**Found by.** An independent test of the operator's tools, on 0.5.0.
