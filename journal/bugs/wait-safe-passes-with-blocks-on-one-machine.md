# Blocks that were written during a restart stayed on one machine, and `wait-safe` passed

**Showed.** Of two machines, one restarted. A file that was written meanwhile had all its copies on the other, for good.
`wait-safe` let the operator take that one.

**Cause.** Repair and the survey only counted copies.

**Fix.** A new pass, `keeper/spread.rs`, goes round all blocks whenever the datanodes that take copies have changed. A block on
one machine or in one rack gets a copy outside it, and the surplus is trimmed. A survey looks at every block too, and `fsck`
counts such a block as under-replicated. Nothing is spread onto full or draining datanodes. A block on one machine whose others
are full keeps `wait-safe` waiting, and it says so. Where all datanodes are on one machine, its last line no longer says that a
machine may go.

**Test.** `blocks_that_were_written_during_an_outage_are_spread_unasked` and
`neither_a_survey_nor_fsck_passes_over_a_block_on_one_machine`, in `crates/meta/block-manager/tests/scenarios/spread.rs`. Both failed without
the fix. The reproduction then passed.

**Cost.** On several machines `wait-safe` reads every block's row, at most 80,000 a second, and the coordinator reads them all in
the background after each failover or change of datanodes. A second rack or machine that is added gets a copy of every block.
`status` does not count these blocks. A survey's state has one more field on the wire.

**Attempt to break it.** An independent review reran the reproduction, which passed. It followed the datanode runbooks under load,
with three racks, 2 copies and 64 MiB blocks, and lost nothing.

**Found by.** The independent reviews of `e9bd3a6`.
