# A refused commit keeps new connections out of a WAL database

**Showed.** A quota refused one commit, and was lifted. New connections failed with "locking protocol" for as long as another process of that mount kept an idle one.

**Cause.** The log's node has lost writes, so a new connection gets another, and `wal.rs` admits only those that share all pages.

**Why it stayed open.** We weighed admitting the newcomer and refusing the old connections' locks. But the last connection to close checkpoints with no lock on the index, and an old one would copy the newcomer's frames from its own outdated log into the database.
The lost node would have to be reloaded beneath its writers instead, which was not tried.

**Fix.** The next open of the log moves its node back to what has committed, beneath the old connections. See [the design](../live-inode.md).

**Test.** `mount::under_locks::a_wal_database_takes_new_connections_beside_an_old_one_after_a_refused_commit`.

**Found by.** An independent test of the clients.
