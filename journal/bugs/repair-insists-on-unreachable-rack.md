# Repair keeps choosing a rack that cannot reach the source (open)

**Showed.** Five datanodes were in three racks. The third rack's could reach the coordinator, but no other datanode. Another was killed and forgotten.
After 40 s, 5 to 7 of 12 blocks still lacked a copy, though a datanode in reach could have taken it. With no cut, repair took seconds.

**Cause.** By reading, `order_copies` in `block-manager/src/copier.rs` chooses the farthest rack without regard to failed fetches.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/repair-insists-on-unreachable-rack).

**Found by.** [A review](../reviews/testers.md), by reading.
