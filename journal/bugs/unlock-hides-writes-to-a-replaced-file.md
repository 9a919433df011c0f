# An unlock succeeded though writes to a replaced file were lost

**Showed.** A program appended to a ledger under a lock file. Another client had replaced the ledger, and the unlock succeeded.

**Cause.** [An earlier fix](removed-log-fails-sqlites-commit.md) let no removed file fail an unlock, and a replaced file is a removed one.

**Fix.** That exception is deleted. SQLite's locks, for which it was made, are spared by a rule of their own.

**Cost.** An unlock also fails if another client has removed a log that was written under it.

**Test.** `mount::under_locks::an_unlock_fails_if_another_client_has_replaced_a_file_that_was_written_under_it`.

**Found by.** [An independent review](../reviews/fixes-for-0.5.0.md), by reading.
