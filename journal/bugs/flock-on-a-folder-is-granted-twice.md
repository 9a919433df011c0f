# Two mounts both grant a `flock` on a folder (open)

**Showed.** Two commands under `flock FOLDER` each added 1 to a counter, which rose by 1.

**Cause.** The kernel sends FUSE no request for a lock on a folder, and grants it among the users of one mount.

**Why it is open.** Nothing that a mount answers can make that call wait or fail.

**Test.** `bugs/open/flock-on-a-folder-is-granted-twice`.

**Found by.** An independent test of the mount.
