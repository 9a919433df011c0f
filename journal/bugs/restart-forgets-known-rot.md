# After a restart, `wait-safe` passed a copy that `fsck` had found corrupt

**Showed.** `fsck` found rot on dn1 while the other holder was down, so that copy was kept. Every node restarted. `wait-safe` exited 0, the other holder's disk was replaced, and the file was lost.

**Cause.** Corrupt copies were known only in the memory of the coordinator and of their datanode.

**Fix.** A corrupt copy has a row in the table of lost copies, for as long as it is kept. A new coordinator takes those that their blocks still list for corrupt (`keeper/receipts.rs`).

**Test.** `rot_that_has_been_found_is_remembered_when_everything_restarts` in `keeper/tests/scenarios/rot.rs`, which failed without the fix. The reproduction then exited 0, with the file whole.

**Cost.** A row for each corrupt copy. One that was cleared just before a failover may be taken for corrupt again, and replaced. Rot in a copy that no row lists, found while its datanode was written off, is still known only in memory.

**Attempt to break it.** An independent tester corrupted 976 copies in 43 rounds, had `fsck` find them while other datanodes were down, and then restarted every node, or the holder and the coordinator. After each `wait-safe`, `fsck` found no corrupt copy, where the old program left some in three rounds of three. Keeping the corrupt copy's datanode down for longer than `repair_grace`, in six variants, lost nothing either.

**Found by.** An independent tester of the operator's tools.
