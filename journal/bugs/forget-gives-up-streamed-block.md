# `drain` and `forget` gave up the last copy of a block that was being written

**Showed.** One holder's disk was lost, and the other was switched off. Both commands said that no block needed the second.

**Cause.** They asked only about whole blocks, and the table of streams left out datanodes that were written off.

**Fix.** `drain`, `forget` and `maintenance start` all ask `Streams::check_spared`, which counts dead holders too. So does `wait-safe`.

**Cost.** They wait until the writer has replaced the copy, or its transaction has ended.

**Test.** `streams::a_dead_datanode_with_the_last_copy_of_a_stream_is_needed_until_its_transaction_ends`, in the block manager's scenarios.

**Found by.** An independent test of blocks, on `caa620de`.
