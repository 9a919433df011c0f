# `fsck` called new blocks missing if their datanodes returned while it counted

**Showed.** Two of four datanodes were paused while `fsck` read 40,000 blocks, and woken as it began to count. Once they were live, a transaction that had stored 64 blocks earlier committed.
`fsck` exited 1 and called 6 to 10 of those missing, three times in three. The file was whole.

**Cause.** `check_all` in `block-manager/src/fsck.rs` fixes the set of datanodes that it has read, and then counts the newest rows against that.

**Fix.** If a datanode that was not read is up when the count ends, it is read too and the count is made again. `fsck PATH` does the same for each wave.

**Cost.** One more count for each datanode that returns, at most. No disk is read twice.

**Test.** `fsck_reads_the_datanodes_that_return_while_it_counts`.

**Found by.** [A review](../reviews/testers.md), by reading.
