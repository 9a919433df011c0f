# A reader that opened beside a `close` missed the last append

**Showed.** The line showed only some milliseconds after both calls had returned.

**Cause.** The reader got its own node, and kept up only if the mount still had a writer when its open ended.

**Fix.** Readers and appenders share [one node for a mount](../one-node-for-a-mount.md) until another client changes the file.

**Cost.** A reader's open takes the lease if its mount has uncommitted appends.

**Test.** `mount::like_a_disk::a_reader_that_opens_beside_a_writers_open_or_close_shares_its_pages`, which failed before.

**Found by.** An independent test of the mount.
