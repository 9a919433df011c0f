# After one read had timed out, a Python reader raised the same error for ever

**Showed.** A file was open for reading, and one read failed in an outage. With the cluster back, `seek(0)` and `read` raised the old `Unavailable` at once.

**Cause.** Any `Unavailable` ended its transaction, even one that only holds a snapshot and can never commit.

**Fix.** Such a transaction outlasts a fetch that fails, and a request that only reads and gets no answer. That request is replayed with no steps, as its answered reads always were.

**Test.** `a_snapshot_that_is_only_read_outlasts_a_read_that_an_outage_has_failed`, in `crates/access/client/tests/scripted/reading.rs`, failed without the fix. The reproduction then exited 0.

**Cost.** While the outage lasts, each read waits for the timeout, where later ones failed at once.

**Attempt to break it.** An independent tester read nine replaced or removed files of 20 MiB at random, through Python and a mount, while all datanodes or all namenodes were paused or killed seven times, for 6 to 40 s. Of about 14,700 reads, 248 failed and 7 on the mount were short, but none gave a wrong byte, and every file read well again after each outage.

**Found by.** An independent tester of the clients.
