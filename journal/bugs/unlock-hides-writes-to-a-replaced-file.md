# An unlock succeeded though writes to a replaced file were lost (open)

**Showed.** A program appended to a ledger under a lock file. Another client had replaced the ledger, and the unlock succeeded.

**Cause.** [An earlier fix](removed-log-fails-sqlites-commit.md) let no removed file fail an unlock, and a replaced file is a removed one.

**Tried and undone.** That exception was deleted. An independent test of the mount then found that an unlock failed for a script whose log another client had removed.

**Why it is open.** The mount cannot tell a replaced ledger from a rotated log.

**Test.** `bugs/open/unlock-hides-writes-to-a-replaced-file`. A fix must keep `mount::under_locks::an_unlock_succeeds_though_another_client_has_removed_a_log_that_was_written_under_it`.

**Found by.** [An independent review](../reviews/fixes-for-0.5.0.md), by reading.
