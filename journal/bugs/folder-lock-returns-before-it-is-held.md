# A `flock` on a folder returns before the cluster has granted it (open)

**Showed.** It is what is left of [the lock that two mounts granted](flock-on-a-folder-is-granted-twice.md). `LOCK_NB` does not fail, and work off the mount, or through files that were open already, does not wait. Nor does any, if the folder was opened with `O_NONBLOCK`, as by `opendir`.

**Cause.** The kernel sends FUSE no request for a lock on a folder.

**Why it is open.** Nothing that a mount answers can make that call wait or fail. But an independent test showed a way: a helper's own `flock` on the folder made `flock -n` fail and `flock` wait, and `/proc/locks` named the waiter.
The mount could hold one from each `open` until it has the cluster's. Then `LOCK_NB` would also fail when nobody has the lock. That was not built.

**Test.** `bugs/open/folder-lock-returns-before-it-is-held`.

**Found by.** An independent test of the mount.
