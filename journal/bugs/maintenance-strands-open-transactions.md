# `maintenance start` let every holder of an open transaction's block be switched off

**Showed.** On six machines, with 60 MiB written and not yet committed, three maintenances were granted at once. With those machines off, the commit failed after its timeout, and the work was gone. So it was with a block that `put` was still filling.

**Cause.** The check walked only the rows, and an uncommitted block has none. On a full cluster, some committed block would mostly have refused the second maintenance.

**Fix.** An open block with a copy in maintenance is at risk until it has two on other machines, and is repaired as for any other risk. `start` orders those copies and waits for them.
It looks at open blocks before the rows, so it cannot miss one that is committed in between.
Writers move unfinished blocks off a datanode in maintenance, as they do in a drain, and `start` waits for that too.

**Test.** `an_open_transactions_block_gets_its_margin_before_a_maintenance_is_granted` and the next, in `crates/meta/block-manager/tests/scenarios/maintenance.rs`.

**Cost.** `start` waits for as long as such a block cannot be copied and its transaction is open. Moving a stream off took it 22 s.

**Found by.** [An independent test](../reviews/disks.md).
