# Repair kept choosing a rack that could not reach the source

**Showed.** Five datanodes were in three racks. The third rack's could reach the coordinator, but no other datanode. Another was killed and forgotten.
After 40 s, 5 to 7 of 12 blocks still lacked a copy, though a datanode in reach could have taken it. With no cut, repair took seconds.

**Cause.** `order_copies` in `block-manager/src/copier.rs` chooses the farthest rack without regard to failed fetches.

**Fix.** The coordinator remembers, for each block, where its fetches have failed. Two failures are a strike against a rack or a machine, and the next copy goes to a suitable datanode with the fewest.
The rebuilding of fragments does the same, among the places where the block would still survive a rack. Strikes against a datanode for all blocks would be quicker, but one unreadable block would then narrow the others' spread.

**Cost.** Each block still fails twice in the rack that is cut off. A copy that is made nearer stays there, so long as its block spans two racks.

**Test.** `repair_does_without_a_rack_or_a_machine_that_cannot_reach_the_sources` and `a_fragment_is_rebuilt_without_the_rack_in_which_that_keeps_failing`.

**Missed at first.** With a real cut, 5 of 12 coded blocks failed a third time. The order that rebuilt a fragment in a crowded rack also moved a neighbour to the rack that was cut off. Such moves now get an order of their own.

**Found by.** [A review](../reviews/testers.md), by reading.
