# `forget` let go of a datanode that had the last copies of many blocks

**Showed.** A stopped datanode was written off, and another disk was lost before repair had ended. `forget` without `--force`
succeeded.

**Cause.** It looked only at the copies that rows list, and writing a datanode off takes them out of the rows.

**Fix.** A datanode's row records that copies were taken out. Such a one, or one whose inventory never ended, is forgotten only
when every block has an intact copy on a datanode that has just probed its disk. One that was drained is not held to that, so a
lost block does not stop every retirement.

**Test.** `a_datanode_is_not_forgotten_while_it_may_hold_a_block_that_the_others_have_lost`, in
`crates/meta/block-manager/tests/scenarios/forgetting.rs`. It failed without the fix. The reproduction then passed.

**Cost.** The datanode's row has a new field, within store format 5. Forgetting a dead datanode reads every block's row. While any
block is lost it needs `--force`, even if that datanode never had the block.

**Attempt to break it.** An independent review reran the reproduction, which passed. Under load it forgot a drained datanode and a
wiped one, and then lost a rack, with no loss of data.

**Found by.** The independent reviews of `e9bd3a6`.
