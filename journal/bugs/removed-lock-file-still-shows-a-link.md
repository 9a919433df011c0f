# A removed lock file still showed a link

**Showed.** `fstat` after a lock gave 1 link for a file that the last holder had removed, so two programs held the lock.

**Cause.** The lock's reload heard that the file had gone, and did not note it.

**Fix.** It notes that, and any other attribute that it hears.

**Cost.** None.

**Test.** `mount::under_locks::a_lock_shows_that_its_file_has_been_removed`.

**Found by.** An independent test of the mount.
