# A reader that opened beside a writer's open missed its writes

**Showed.** In one of ten such overlaps the reader kept the old bytes.

**Cause.** A node that was promised to a writer was taken for a log's, and one whose writer had yet to get the lease for an outdated one.

**Fix.** Readers and appenders share [one node for a mount](../one-node-for-a-mount.md) until another client changes the file. A reader waits for a writer's open that is under way.

**Cost.** That wait, of a second at most.

**Test.** `mount::like_a_disk::a_reader_that_opens_beside_a_writers_open_or_close_shares_its_pages`, which failed before.

**Found by.** An independent test of the mount.
