# A WAL connection answered from the past after a pause

**Showed.** It went on without a row that another mount had committed meanwhile.

**Cause.** It had lost the lock by which it was connected, and was still given the others.

**Fix.** An index whose locks were lost gives no more.

**Cost.** The connection must be opened again.

**Test.** `mount::under_locks::a_wal_connection_that_shares_no_pages_with_the_others_is_refused`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
