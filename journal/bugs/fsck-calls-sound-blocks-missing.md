# `fsck` calls new blocks missing if their datanodes return while it counts (open)

**Showed.** Two of four datanodes were paused while `fsck` read 40,000 blocks, and woken as it began to count. Once they were live, a transaction that had stored 64 blocks earlier committed.
`fsck` exited 1 and called 6 to 10 of those missing, three times in three. The file was whole.

**Cause.** `check_all` in `block-manager/src/fsck.rs` fixes the set of datanodes that it has read, and then counts the newest rows against that.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/fsck-calls-sound-blocks-missing). It finds the moment by watching the datanodes' reads and the coordinator's CPU time.

**Found by.** [A review](../reviews/testers.md), by reading.
