# A log that could not commit jammed a WAL database

**Showed.** Later reads and writes failed with "locking protocol".

**Cause.** SQLite's unlocks were spared other files' losses only on the database, and not on its `-shm` file.

**Fix.** They are spared there too.

**Cost.** None.

**Test.** `mount::under_locks::only_sqlites_own_locks_are_spared_another_files_loss`.

**Found by.** A third independent test of [the fixes to the mount](../mount-rules.md).
