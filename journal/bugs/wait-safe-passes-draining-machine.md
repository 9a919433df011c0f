# `wait-safe` passed a block whose only machine was being drained

**Showed.** A block was written to two datanodes of one machine while the others were down. With both being drained, and no copy moved yet, the keeper said that it was safe to take a machine.

**Cause.** A block's spread was judged by the copies that stay. With none staying it was on no machine, and so not on one.

**Fix.** If all its copies are being moved, it is judged by those. That holds for racks too.

**Test.** The keeper's `a_survey_does_not_pass_over_a_block_on_one_machine_because_that_is_being_drained`. It failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review read it, with one machine, two and more. If only one machine stays, spread is not checked, but the command then says that only a disk may be taken. Nothing was found.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
