# After the namenodes were restored, a file turned into another user's bytes

**Showed.** The namenodes went back to a backup. New blocks got the ids of blocks that the datanodes still held, so writes were
refused, and compaction took an old block for the one that it had ordered.

**Cause.** A block is named after its session or its compaction, and both were numbered by counters in the rows.

**Fix.** In each reign both counters leap ahead, to the wall clock in microseconds. If the clock is behind them, they leap by a
random amount of up to 2^40. So an id can come again only if the clock is wrong, and then only by a tiny chance. A client that
restores a block also drops receipts that are not of the bytes that it wrote.

**Test.** `no_block_id_is_used_again_after_the_namenodes_are_restored`, in `crates/app/cli/tests/program/datanode_disks.rs`. It failed
without the fix. The reproduction then passed. The client's check has no test.

**Cost.** Session ids have 16 digits, and so do the ids of transactions and blocks that people see. Rows and messages that hold
them are a few bytes longer.

**Attempt to break it.** An independent review reran the reproduction, which passed. It found that the fix rested on the clock:
see [block-ids-repeat-with-the-clock](block-ids-repeat-with-the-clock.md), which changed the leap. It gave the client's check a
test, `receipts_for_other_bytes_under_a_blocks_id_are_not_taken`, which failed without the check.

**Found by.** The independent reviews of `e9bd3a6`.
