# A WAL database that was made again was refused

**Showed.** SQLite failed while its process still had the removed one open.

**Cause.** The check that connections share their pages went by name alone.

**Fix.** It compares only the nodes of one file.

**Cost.** None that we know of.

**Test.** `mount::under_locks::a_wal_database_can_be_made_again_beside_its_old_connection`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
