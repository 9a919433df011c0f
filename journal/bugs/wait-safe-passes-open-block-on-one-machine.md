# `wait-safe` passed an open transaction's block on one machine, if the others were full

**Showed.** With one machine of two full, an open transaction had both copies of a block on the other. The keeper said that it was safe to take a machine, though the block could still commit as it was.

**Cause.** It asked only whether a commit could count on the copies, and a commit settles for the datanodes that have room.

**Fix.** It waits while such a block is on one machine and the cluster has others, as it does for a committed one.

**Test.** The keeper's `a_survey_does_not_pass_over_an_open_block_on_one_machine_because_the_others_are_full`. It failed without the fix.

**Cost.** None. Blocks that are written after `wait-safe` began are still not waited for.

**Attempt to break it.** An independent review filled one of two machines on real processes, and kept a transaction open. `wait-safe` waited and named the transaction and the lack of room, and ended a second after room was made.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
