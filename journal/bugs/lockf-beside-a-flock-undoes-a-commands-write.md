# An `fcntl` lock reloaded a file beneath an exclusive `flock`

**Showed.** A command's confirmed write was undone.

**Cause.** The fix for locks that mark a file as in use let any `flock` stop guarding.

**Fix.** Only a shared one does.

**Cost.** None that we know of.

**Test.** `mount::under_locks::an_exclusive_flock_guards_its_file_beside_fcntl_locks`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
