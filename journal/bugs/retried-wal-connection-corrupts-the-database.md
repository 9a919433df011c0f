# A WAL connection that tried again ruined its database

**Showed.** It had been refused while another mount had the database, and then got in beside a new connection of its own mount.

**Cause.** The two had different nodes of the log, and so shared an index but not the log's pages.

**Fix.** A connection is refused unless it has the same nodes of the database, the log and the index as those that are connected.

**Cost.** Such a connection must be opened again.

**Test.** `mount::under_locks::a_wal_connection_that_shares_no_pages_with_the_others_is_refused`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
