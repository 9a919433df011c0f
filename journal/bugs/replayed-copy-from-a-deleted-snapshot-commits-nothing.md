# A copy from a snapshot could be confirmed though it had copied nothing

**Showed.** Only in a test of the coordinator's service. It was not seen on a cluster.

**Cause.** A commit that lacks copies stays open, and a new coordinator gets its steps in a replay, whose results nobody reads. A copy from a named snapshot fails there if that snapshot has been deleted. The commit then went on without it.

**Fix.** A step that copies from a named snapshot, and fails, bars its transaction's commit.

**Test.** `a_copy_from_a_snapshot_that_fails_in_a_replay_bars_the_commit`.

**Found by.** An independent reading of transactions.
