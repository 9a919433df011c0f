# `wait-safe` passed a block that had regained only one of the copies that it lacked

**Showed.** A block wanted four copies and had two. The keeper said that all was safe when it had three.

**Cause.** `wait-safe` passes over blocks that have fallen short since it began. It went by when the block's row in the index of short blocks was written, and each new copy makes a new row.

**Fix.** The new row carries on the position at which the block fell short.

**Test.** The keeper's `a_survey_waits_for_all_the_copies_that_a_block_lacked_and_not_just_for_one`. It failed without the fix.

**Cost.** Those rows have a value, within the store's format 7.

**Attempt to break it.** An independent review read how the position is carried within a batch and past the survey's cursor. On real processes, with three writers of files of two and of four copies, `wait-safe` ended
within about a second, four times in four. Namenode folders of the format before, young and with 80,000 files, were refused and left byte for byte as they were.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
