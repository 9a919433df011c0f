# An unlock at 1 GiB hid a failed commit

**Showed.** It succeeded though another file's writes were lost.

**Cause.** Any lock that began there was taken for SQLite's.

**Fix.** Only one that lies within SQLite's 512 bytes is.

**Cost.** None.

**Test.** `mount::under_locks::only_sqlites_own_locks_are_spared_another_files_loss`.

**Found by.** A third independent test of [the fixes to the mount](../mount-rules.md).
