# After one read had timed out, a Python reader raised the same error for ever

**Showed.** A file was open for reading, and one read failed in an outage. With the cluster back, `seek(0)` and `read` raised the old `Unavailable` at once.

**Cause.** Any `Unavailable` ended its transaction, even one that only holds a snapshot and can never commit.

**Fix.** Such a transaction outlasts a fetch that fails, and a request that only reads and gets no answer. That request is replayed with no steps, as its answered reads always were.

**Test.** `a_snapshot_that_is_only_read_outlasts_a_read_that_an_outage_has_failed`, in `crates/client/tests/scripted/reading.rs`, failed without the fix. The reproduction then exited 0.

**Cost.** While the outage lasts, each read waits for the timeout, where later ones failed at once.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the clients.
