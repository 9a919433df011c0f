# `status` showed nothing amiss while every `put` was refused

**Showed.** With the namenodes into their reserve, or one datanode left, it said "writable yes" and gave no advice. No metric covered the namenodes' room.

**Cause.** `writable` says only that the coordinator can commit, as it still can for removals.

**Fix.** `status` says what keeps new files out and what to do, and the new metric `pactfs_refuses_files` has an alert. `writable` means what it did.

**Test.** `status_says_what_keeps_new_files_out`, in `crates/app/cli/tests/program/namenode_room.rs`, failed without the fix. The reproduction then exited 0.

**Cost.** None.

**Attempt to break it.** An independent tester ran `status` with full namenodes, with one datanode and none, after they had returned, and thirty times just after a failover. The advice appeared only when it was due. It did not check the new metric.

**Found by.** An independent tester of the operator's tools.
