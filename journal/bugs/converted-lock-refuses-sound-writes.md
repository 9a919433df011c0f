# A converted lock refused writes that undid nothing

**Showed.** Of two programs that converted a shared `flock` and read again, the second got `ESTALE`. So did one whose own write had committed while its `fcntl` conversion waited. No release had this.

**Cause.** The [guard on conversions](lock-on-one-byte-lets-the-rest-be-reloaded.md) took any change since before the wait for a write beneath the lock.

**Fix.** It compares only across the reload that follows the wait, and only if the owner has kept its lock throughout. A `flock` that waits gives that up, as on Linux.

**Test.** `mount::under_locks::two_programs_that_convert_a_shared_flock_and_read_again_both_write` and `a_program_writes_over_its_own_bytes_that_committed_while_its_conversion_waited`.

**Found by.** An independent test of the mount.
