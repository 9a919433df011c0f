# A namenode that was away only briefly could need a whole checkpoint

**Showed.** `a_namenode_that_was_away_needs_no_checkpoint` failed about one time in three on a busy machine.

**Cause.** The others keep their logs from the last batch that it said was decided. It writes that down only later, so after a restart it asked from a little earlier, which they might just have trimmed.

**Fix.** If that place is gone, the source goes on from the last batch of the asker's log, provided that it has decided that batch and more.

**Test.** That test, unchanged, in `replica/tests/cluster.rs`. It failed 4 times in 12 without the fix, and passed 48 times in 48 with it.

**Cost.** None. One whose last batch was aborted can still need a checkpoint there.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it, and found nothing. The source must hold the asker's last mark, and so all before it, and sends only
what it has decided. A tail that was aborted, or is of another history, has another mark, and takes the old way with its check of kinship.

**Found by.** The project's own tests.
