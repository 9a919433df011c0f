# Clients whose commits a restore has undone

**Problem.** An import, a `backup restore` or a user's program makes many commits, and trusts the earlier ones. If it outlasts a restore of the metadata or an accepted rollback, some of them are gone.
Two scripts showed commands that then [published wrong trees](bugs/import-that-outlasts-a-restore-publishes-half-a-tree.md) and exited 0. Those commands were mended first, by the first option below. The last was then built for all other clients.

| option | verdict |
|---|---|
| Each copy compares the history's generation before it publishes | It does nothing for users' programs or mounts. It stays, since a copy also relies on what it has only read, such as a killed run's draft or a file that it found unchanged. |
| Check when a new session is opened | This was the first guess. But a session that was open at the backup is in the older rows, and lives on. |
| Ask for the outcome of the last commit | Outcomes are forgotten, and the question races with a commit that is already under way. |
| Refuse every client that is older than the restore | It stops those whose commits all stand. |
| Each commit quotes a batch that is no older than the client's earlier ones | Chosen. The check is part of the commit, and is the one that datanodes' marks already use. |

The check compares two numbers while the view is the same. After a change of view it reads one row, until the client's next commit brings a newer mark.

- **Only commits that write** are noted or refused. Reads go on, and tell the truth.
- **While a rollback is pending** the commit waits, since the newer disks may be put back. The client then goes on.
- **Users, administrators and mounts** are checked. Gateways, schedulers and workers are not: a request to a gateway is whole by itself, and jobs have their own fence.
  The backup service has an administrator's key, and forgets its commits before each run, which looks for a restore by itself.
- **A mark can be a few batches later than its commit**, so a client that committed just before the backup may be stopped needlessly.

**Cost.** A field in `Execute`, and a signed mark in the answer to each user's commit. The time was not measured. A client that is stopped cannot remove its drafts either.

**Test.** `a_client_commits_no_more_once_a_restore_has_undone_its_commit` and `a_client_commits_no_more_once_a_rollback_has_undone_its_commit`, which failed before. The simulator's drill of a rollback checks it too.

**What it does not cover.** A client that makes no further commit is not told. Neither is a shell script, whose commands are each a new client, or a program that uploads through a gateway.
