# One read that timed out ended a mount's replaced or removed open file for good

**Showed.** After the outage, the reader of a file that had been replaced got `ESTALE`, and an unlinked scratch file gave `EIO`.

**Cause.** As for [Python's readers](python-reader-never-recovers.md). The mount cannot take a new snapshot of a file that has no name.

**Fix.** The same.

**Test.** The same. The reproduction then exited 0.

**Cost.** A read of such a file may wait for the timeout twice before it fails.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the clients.
