# An incremental `tar` misses a file that was renamed over another (open)

**Showed.** `draft` was written, `tar -g` ran, `mv draft result` replaced an older `result`, and `tar -g` ran again. Restoring both gave the old `result`, and no `draft`. On a disk it gives the new one.

**Cause.** A rename does not change the ctime of what is moved. The mount's guide lists that difference, but not what it costs.

**Fix.** None yet. A rename should set the ctime, as Linux's filesystems do.

**Test.** [A script](../../bugs/open/incremental-tar-misses-a-renamed-file), which is expected to fail.

**Found by.** An independent test of the clients.
