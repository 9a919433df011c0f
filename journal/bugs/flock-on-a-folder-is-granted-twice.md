# Commands under a `flock` on a folder ran side by side

**Showed.** Two commands under `flock FOLDER`, on two mounts, each added 1 to a counter, which rose by 1.

**Cause.** The kernel sends FUSE no request for a lock on a folder, and grants it among the users of one mount.

**Fix.** Before a request is served, the mount looks in `/proc` whether its process, or an ancestor, has such a lock. If so the request waits for the cluster's lock on that folder.
The coordinator gives a handle for a folder, which serves only to lock it. [The call itself still succeeds on both](folder-lock-returns-before-it-is-held.md).

**Cost.** While a process has a folder open without `O_NONBLOCK`, each of its requests, and its children's, scans its descriptors. A request that waits keeps others on that mount from changing names in its folder.
With a coordinator of 0.4.0 nothing waits.

**Test.** `mount::under_locks::commands_under_a_lock_on_a_folder_take_turns`.

**Found by.** An independent test of the mount.
