# A paused mount loses the bytes of open files that have gone (open)

**Showed.** After a pause of 30 s, reads of a removed scratch file and of a replaced file gave `ESTALE`.

**Cause.** Only a transaction in the mount's session keeps such a version, and that ends after 20 s of silence.

**Why it is open.** The cluster cannot tell a paused mount from a dead one, and must free a dead one's blocks. The mount could copy a file to its own disk when it removes it, which would make `rm` of an open file as slow as reading it. That was not built.

**Test.** `bugs/open/paused-mount-loses-open-files-bytes`.

**Found by.** An independent test of the mount.
