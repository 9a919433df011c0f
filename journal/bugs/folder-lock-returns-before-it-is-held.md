# A `flock` on a folder returns before the cluster has granted it (open)

**Showed.** It is what is left of [the lock that two mounts granted](flock-on-a-folder-is-granted-twice.md). `LOCK_NB` does not fail, and work off the mount, or through files that were open already, does not wait. Nor does any, if the folder was opened with `O_NONBLOCK`, as by `opendir`.

**Cause.** The kernel sends FUSE no request for a lock on a folder.

**Why it is open.** Nothing that a mount answers can make that call wait or fail. It could only refuse to open a folder that another mount has locked, which would stop `ls` there.

**Test.** `bugs/open/folder-lock-returns-before-it-is-held`.

**Found by.** An independent test of the mount.
