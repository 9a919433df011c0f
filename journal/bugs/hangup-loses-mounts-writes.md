# Closing a mount's terminal lost its uncommitted writes

**Showed.** `SIGHUP` ended a mount as `SIGKILL` would. A fresh write and a store that was 7 s old were lost, where `SIGTERM` commits both. Neither had been synced or closed.

**Cause.** Only `SIGINT` and `SIGTERM` were handled.

**Fix.** `SIGHUP` is handled like those, unless the mount was started with it ignored, as under `nohup`.

**Test.** `a_hangup_ends_a_mount_with_its_writes_committed_unless_it_was_told_to_ignore_that` failed without the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester closed real terminals under a mount that was in the foreground, in the background, in a pipe, stopped, and in use as a working folder. Each time an unclosed write and a store were committed, and the folder was unmounted. Mounts under `nohup` and `disown` went on serving.

**Found by.** An independent tester of the mount's fixes.
