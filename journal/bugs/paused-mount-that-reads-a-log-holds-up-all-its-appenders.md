# A paused mount that reads a log holds up all its appenders (open)

**Showed.** One fault. New since 0.8.0: the older program passes. A mount has a log open for appending and for reading, as with a script and `tail -f`. All its appends have committed, and it has been idle for seconds. It is then paused, or its machine dies. Another mount's `echo >> log` waits 20 s, and fails with EIO if that mount's --timeout is shorter.

**Cause.** Tree::tend_once (crates/access/mount/src/leases.rs) never returns the lease of a node that shows appends, until it is recalled.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/paused-mount-that-reads-a-log-holds-up-all-its-appenders), which is expected to fail.

**Found by.** An independent test of the fixes to the mount.
