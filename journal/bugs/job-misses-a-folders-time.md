# A job stays up to date when a folder's time changes (open)

**Showed.** A task printed a folder's time of modification, through `data` or its mount. After a `touch` of that folder, or a new name in it, the job was up to date, and a fresh run printed another time. 0.7.0 did the same, and for files too.

**Cause.** A folder's times are in its activity row, which every new name in it rewrites. [The rule](../up-to-date-by-version.md) leaves that row out, or a job would be stale by any new name beside any of its paths.

**Fix.** None yet. The kernel asks for a folder's attributes whenever a path passes through it, so a mount cannot tell whether a program has used the time.
A `touch` could rewrite the folder's inode, but would then conflict with every transaction that uses a path below it.

**Test.** [A script](../../bugs/open/job-misses-a-folders-time), which is expected to fail.

**Found by.** [An independent review](../reviews/losses-0.8.0.md).
