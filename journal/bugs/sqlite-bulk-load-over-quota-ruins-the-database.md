# A load that synced nothing and met a quota ruined its SQLite database

**Showed.** Its first pages had committed, its last were refused at the unlock, and SQLite had by then removed the journal.

**Cause.** The journal could go before the database's writes had committed.

**Fix.** As for [a WAL database's log](sqlite-wal-confirms-a-refused-commit.md), a journal loses its name or its first bytes only after them. The journal's own writes also commit before the database's, which are lost if those are. No test shows that second half.

**Cost.** The same commits, in a fixed order.

**Test.** `mount::under_locks::a_load_that_syncs_nothing_and_meets_a_quota_can_be_rolled_back`.

**Found by.** An independent test of the clients.
