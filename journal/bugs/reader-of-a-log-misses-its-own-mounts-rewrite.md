# A log's reader missed its own mount's rewrite

**Showed.** After one `>>`, a reader's short reads and mappings went on giving the old bytes of a file that its mount had rewritten.

**Cause.** The reader had a node of its own, which caught up only when the kernel asked for the size.

**Fix.** Readers and appenders share [one node for a mount](../one-node-for-a-mount.md) until another client changes the file.

**Cost.** A mount that reads a log takes its lease to append to it.

**Test.** `mount::like_a_disk::random_calls_on_one_mount_are_answered_as_by_a_disk`, which failed before.

**Found by.** An independent test of the mount.
