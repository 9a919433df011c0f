# A restore did not name the snapshots that shared a lost block with a file

**Showed.** After the runbook's steps such a snapshot stayed, unreadable, and `wait-safe` waited for ever.

**Cause.** Only blocks that no present file used were traced to snapshots.

**Fix.** All lost blocks are. `--finish` still deletes no snapshot while a file is lost.

**Cost.** A restore that has lost files reads their extents in each snapshot.

**Test.** `a_snapshot_that_shares_a_lost_block_with_a_file_is_named`, which failed before.

**Found by.** An independent test of the operator's tools.
