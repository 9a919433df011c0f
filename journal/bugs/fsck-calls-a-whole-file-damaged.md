# `fsck` called a whole file damaged

**Showed.** Patches had overwritten all of a lost block, and were not yet folded. The runbook would have had the file restored or removed.

**Cause.** The check went by the file's rows, and not by what its patches leave of them.

**Fix.** A file is damaged only if it shows the lost block.

**Cost.** None but where a block is lost.

**Test.** `a_file_is_not_damaged_by_the_loss_of_a_block_that_patches_hide`, which failed before.

**Found by.** An independent test of the operator's tools.
