# One read that timed out ended a mount's replaced or removed open file for good

**Showed.** After the outage, the reader of a file that had been replaced got `ESTALE`, and an unlinked scratch file gave `EIO`.

**Cause.** As for [Python's readers](python-reader-never-recovers.md). The mount cannot take a new snapshot of a file that has no name.

**Fix.** The same.

**Test.** The same. The reproduction then exited 0.

**Cost.** A read of such a file may wait for the timeout twice before it fails.

**Attempt to break it.** An independent tester read nine replaced or removed files of 20 MiB at random, through Python and a mount, while all datanodes or all namenodes were paused or killed seven times, for 6 to 40 s. Of about 14,700 reads, 248 failed and 7 on the mount were short, but none gave a wrong byte, and every file read well again after each outage.

**Found by.** An independent tester of the clients.
