# A lock that marked a file as in use failed its record locks

**Showed.** Programs that held a shared `flock`, or a byte past the end, got `ESTALE` for each record lock after another mount's write.

**Cause.** The fix for SQLite's lost row took those locks to guard the whole file.

**Fix.** A short range past the end guards only itself. A shared `flock` guards nothing once its process takes `fcntl` locks.

**Cost.** Those locks do not keep a transaction's write from being reloaded.

**Test.** `mount::under_locks::a_lock_that_only_marks_a_file_as_in_use_hinders_no_other`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
