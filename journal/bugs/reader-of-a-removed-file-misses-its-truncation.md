# A removed file's reader missed its truncation

**Showed.** A program's nameless scratch file gave it the earlier batches again.

**Cause.** Only appends were repeated on the reader's own node.

**Fix.** Readers and appenders share [one node for a mount](../one-node-for-a-mount.md) until another client changes the file.

**Cost.** A mount that reads a log takes its lease to append to it.

**Test.** `mount::like_a_disk::random_calls_on_one_mount_are_answered_as_by_a_disk`, which failed before.

**Found by.** An independent test of the mount.
