# A dead datanode was called drained though it had the last copies of an open transaction's blocks

**Showed.** As in [the bug before](drain-passes-written-off-datanode.md), but the file was not yet committed. The commit then failed, and wrongly said that no namenode was the coordinator.

**Cause.** The look at every block took in only committed ones.

**Fix.** `drain` and `forget` also wait while an open transaction has a block on that datanode and on none that is in service. The commit's message was not looked into.

**Test.** `nor_is_a_dead_datanode_drained_or_forgotten_while_it_has_the_last_copy_of_an_open_transactions_block` failed without the fix. The reproduction now exits 0.

**Cost.** They wait until that transaction ends, or the datanode returns.

**Attempt to break it.** An independent tester found that `drain` and `forget` wait in the case that was reported. Both passed after one restart of the coordinator, and `forget` also passed while the other holder was down but not yet written off; the commit then failed (failover-lets-drain-pass-open-blocks).

**Found by.** An independent tester of the fix before it.
