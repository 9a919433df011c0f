# A removed log failed SQLite's commit

**Showed.** `COMMIT` failed though it had committed, and kept the database locked.

**Cause.** The fix that has an unlock commit other files made it fail for them too.

**Fix.** A file that has been removed fails no unlock. SQLite's lock fails only for its database.

**Cost.** Other files' losses under SQLite's lock are told only to their descriptors.

**Test.** `mount::under_locks::a_log_that_has_been_removed_fails_no_commit_of_sqlites`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
