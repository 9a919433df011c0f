# A machine came back after 42 s, and its copies were deleted

**Showed.** Of two machines, one was away for longer than the grace. Its copies were made again on the other, and deleted when it
returned. `wait-safe` then let the operator take the machine that had every copy.

**Cause.** `placement::surplus` gave up a doubtful holder first, and a datanode is doubtful until its inventory ends. It never
asked whether the rest were as widely spread.

**Fix.** A copy goes only if the trusted ones that remain span as many racks and machines as the block has now, up to its number
of copies. That covers repair, drain and rebalance, which all trim through that function. `wait-safe` also waits while the
datanodes in service are on one machine and a written-off one is on another.

**Test.** `a_machine_that_returns_after_it_was_written_off_keeps_a_copy_of_each_block` and
`a_drain_waits_for_the_rest_of_its_rack_and_a_whole_rack_can_be_drained`, in `crates/meta/block-manager/tests/scenarios/spread.rs`. Both
failed without the fix. The reproduction then passed.

**Cost.** A surplus copy may stay until a datanode is back or written off. A drain waits, and says why, while the datanodes that
would keep its blocks as widely spread are down or full. With one of two machines dead, `wait-safe` waits until it returns or its
datanodes are forgotten.

**Attempt to break it.** An independent review reran the reproduction, which passed. Under load it kept a rack of three away for
36 s, waited until it was safe, and wiped another. Nothing was lost.

**Found by.** The independent reviews of `e9bd3a6`.
