# An appender could not convert its shared `flock`

**Showed.** It got `ESTALE` after another mount had appended.

**Cause.** The fix for SQLite's lost row let only a read-only descriptor move at a conversion.

**Fix.** Any may that cannot write in place.

**Cost.** None.

**Test.** `mount::under_locks::a_lock_that_only_marks_a_file_as_in_use_hinders_no_other`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
