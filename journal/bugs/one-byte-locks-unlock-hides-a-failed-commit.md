# The unlock of one byte hid a failed commit

**Showed.** The lock's next holder read old bytes.

**Cause.** The fix for SQLite beside a removed log excused every lock on a part of a file.

**Fix.** It excuses only SQLite's.

**Cost.** None that we know of.

**Test.** `mount::under_locks::the_unlock_of_one_byte_fails_if_another_files_writes_are_lost`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
