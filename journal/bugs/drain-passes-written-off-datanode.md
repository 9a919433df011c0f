# `drain` called a dead datanode drained though it had the last copies

**Showed.** A datanode was away past the grace, and another lost its disk before repair had ended. `admin drain` of the first exited 0 at once. Its disk was replaced, and over 20 of 120 blocks were gone.

**Cause.** No row lists the copies of a datanode that is written off. [`forget` had been mended for that](forget-gives-up-last-copies.md), and `drain` had not.

**Fix.** The drain of such a datanode makes the same look at every block, and waits until each has an intact copy on a disk that has just been probed.

**Test.** `a_dead_datanode_is_not_called_drained_while_it_may_hold_a_block_that_the_others_have_lost` failed without the fix. The reproduction now exits 0.

**Cost.** That drain reads every block's row, and does not end while any block is lost. `forget --force` is then the way out.

**Attempt to break it.** An independent tester reran the reproduction, which passed, and drained a dead datanode under a load of writes, which ended. If the last copies belong to a transaction that is still open, the drain still returns, and the commit then fails ([drain-passes-open-transactions-last-copies](drain-passes-open-transactions-last-copies.md)).

**Found by.** An independent tester of the operator's tools.
