# A paused mount loses the bytes of open files that have gone (open)

**Showed.** After a pause of 30 s, reads of a removed scratch file and of a replaced file gave `ESTALE`.

**Cause.** Only a transaction in the mount's session keeps such a version, and that ends after 20 s of silence.

**Why it is open.** The cluster cannot tell a paused mount from a dead one, and must free a dead one's blocks. The mount could copy a file to its own disk when it removes it, which would make `rm` of an open file as slow as reading it.

**Tried and undone.** The mount copied open versions to `$TMPDIR` in the background, once they were removed or replaced, or at once if they had up to 4 MiB. That [broke plain uses](local-copies-crowd-out-scratch-writes.md). It also missed files that were open for writing, had followed an append, or came after the 128th, and any larger one that was replaced during the pause.
A longer life for readers' pins would only move the bound, and each killed mount would then hold everybody's deleted files. A hidden copy in the cluster, as `pactfs cp` makes with no room, would keep only that version. It too would need an expiry, and was not built.

**Test.** `bugs/open/paused-mount-loses-open-files-bytes`.

**Found by.** An independent test of the mount.
