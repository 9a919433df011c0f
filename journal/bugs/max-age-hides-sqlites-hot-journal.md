# With `--max-age`, SQLite missed a hot journal

**Showed.** It read half of a dead program's transaction, and destroyed the journal.

**Cause.** Listings were trusted across a lock.

**Fix.** A lock drops them. The kernel keeps no stat of an empty file, since SQLite takes an empty journal for none.

**Cost.** A mount with many locks gains less from `--max-age`.

**Test.** `mount::under_locks::a_lock_ends_the_trust_in_what_was_missing_or_empty`.

**Found by.** An independent test of the clients.
