# Revoking a user with `--dir` leaves her scripts running (open)

**Showed.** After `user revoke --dir` and a restart, the user's batch script ran on, and submitted another that wrote as her.

**Cause.** The nodes' files revoke certificates. Jobs, scripts and mounts for all users show none of hers, and are checked only against the registry.

**Tried, and undone.** If a namenode answered, `--dir` revoked her in the registry too. But a name that is revoked there loses its groups, so the runbook's `user add` after a theft left her in none.
It also took 30 s with no quorum, and escaped `pactfs run`. The runbook now says to run `user revoke --force` too, and to give the groups again.

**Why it is open.** Until that second command her scripts go on. A stored submitter does not say which generation of the files' list its certificate had, so her old scripts cannot be told from
those of a key that was issued since. Their times do not tell, since an old key works until the nodes restart. A fix must store that generation with each job and script, in a new format. That has not been tried.

**Found by.** An independent test of the operator's tools, on 0.5.0.
