# SQLite overwrote a row that a transaction had committed

**Showed.** SQLite read a table under its shared lock. Another inserted a row under `run --mount`. The first then inserted and committed, and the other row was gone.

**Cause.** Every request for a lock reloaded the node, even beneath a lock that had been held all along. So the check of the version passed, though SQLite wrote pages from before.

**Fix.** The lock table records which open files each owner has relied on, and for which ranges. A reload that would change such a range is refused. The owner gets `ESTALE`, and other owners wait. [Why ranges are compared](../mount-rules.md#what-a-lock-guards).

**Cost.** A program that keeps a lock while a client without one changes those bytes must unlock before it can lock again. Range locks are compared by reading both versions.

**Test.** `mount::under_locks::sqlite_does_not_overwrite_a_transactions_row`, `no_lock_changes_what_an_earlier_one_guards` and `a_lock_on_a_record_guards_only_that`.

**Found by.** An independent test of the mount.
