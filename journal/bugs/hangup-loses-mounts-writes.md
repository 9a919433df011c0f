# Closing a mount's terminal lost its uncommitted writes

**Showed.** `SIGHUP` ended a mount as `SIGKILL` would. A fresh write and a store that was 7 s old were lost, where `SIGTERM` commits both. Neither had been synced or closed.

**Cause.** Only `SIGINT` and `SIGTERM` were handled.

**Fix.** `SIGHUP` is handled like those, unless the mount was started with it ignored, as under `nohup`.

**Test.** `a_hangup_ends_a_mount_with_its_writes_committed_unless_it_was_told_to_ignore_that` failed without the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the mount's fixes.
