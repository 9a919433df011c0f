# The writes of a failed `close` commit later beside another appender (open)

**Showed.** A program appended its record again after `EIO`, and had it twice.

**Cause.** Writes are given up only when the node has no other writer, since a layer mixes all their writes.

**Fixed in part.** A layer records whose each append is. A failed `close` ends the commit that is under way, and once that is known to have aborted its appends are taken out (`withdrawing.rs`).

**Cost.** Readers of that node get `ESTALE`, as when an append lands elsewhere.

**Why the rest is open.** The node is then no version of the file, which would cost a writer in place its accepted writes.

**Tried and undone.** From 568c6bf7 a layer recorded whether one descriptor had made all its edits, and was then given up beside an idle writer too. The node diverged, and that writer's later writes in place got `ESTALE`.
An independent test lost the later stores of a mapping that way. So 0024173a spared nodes that `/proc` showed to be mapped. A second test then found three more faults:

- A program that mapped the file afterwards lost its stores in silence, with no other client.
- A ledger that was kept open showed the given-up byte and missed others' appends, so two confirmed entries got one number.
- The look into `/proc` came after `close` had returned, and a quick retry still committed the writes.

The first two are worse than the bug, and 0.6.0 has neither. A fix must put the idle descriptors back on the committed version, pages and all, and not leave them on none.

**Narrowed.** A node can now [move on](../live-inode.md) beneath its writers, so failed appends are also given up beside an idle writer in place, unless that may have mapped a page. Failed writes in place are still kept.

**Test.** `mount::losses::appends_whose_close_has_failed_are_given_up_and_those_of_others_are_not`, and `bugs/open/failed-close-commits-beside-another-appender` for the rest.
`anothers_failed_close_costs_a_mapping_nothing` and `anothers_failed_close_costs_an_idle_descriptor_nothing` guard against what was tried.

**Found by.** An independent test of the clients.
