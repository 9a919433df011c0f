# A lock file was released before the writes that it guarded had committed

**Showed.** Two mounts handed out one number from a ledger that a separate file's lock guarded.

**Cause.** An unlock committed only the locked file.

**Fix.** It also commits each file that has been written since the lock was taken, and that the locker, its ancestors or its descendants have open. Shared locks do so too. With several threads, an outdated file fails the unlock only if the locking thread wrote it last.

**Cost.** An unlock waits for those commits, and makes one visit of the door for each such file that is open for reading and writing.

**Test.** `mount::under_locks::an_unlock_commits_what_was_written_to_other_files`.

**Found by.** An independent test of the mount.
