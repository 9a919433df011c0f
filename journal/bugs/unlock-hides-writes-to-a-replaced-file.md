# An unlock succeeded though writes to a replaced file were lost

**Showed.** A program appended to a ledger under a lock file. Another client had replaced the ledger, and the unlock succeeded.

**Cause.** [An earlier fix](removed-log-fails-sqlites-commit.md) let no removed file fail an unlock, and a replaced file is a removed one. Deleting that exception failed the unlock of a script whose log had been removed.

**Fix.** The unlock fails if another file has the name, wherever its folder has been moved, since the lock's next holder will read that. Writes to a file whose name has gone are as good as made just before its removal.

**Cost.** A log that is removed and made again fails the unlock too. Those writes are lost, so the error is true. One that is rotated by a rename loses nothing until it is compressed. A file that another client renames and then replaces is taken for removed, since the mount never learns its new name.

**Test.** `mount::under_locks::an_unlock_fails_if_a_file_that_was_written_under_it_has_been_replaced`.

**Found by.** [An independent review](../reviews/fixes-for-0.5.0.md), by reading.
