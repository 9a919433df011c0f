# A reader's `fsync` committed no append

**Showed.** It succeeded, and the line was lost with the mount.

**Cause.** It committed only its own node's layers.

**Fix.** `fsync` and a change of attributes commit all of the file's nodes.

**Cost.** None.

**Test.** `mount::like_a_disk::any_descriptors_fsync_commits_an_append`, which failed before.

**Found by.** An independent test of the mount.
