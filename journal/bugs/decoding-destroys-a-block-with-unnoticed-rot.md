# Decoding destroyed a block of which four fragments had rotted unnoticed

**Showed.** On twelve datanodes, four fragments were corrupted in one row. After `set-coding none` the block had eleven fragments and could not be read. Without that command it could.

**Cause.** To make way for the first copy, a fragment was deleted on the word of the rows, though none of the others had been read since its conversion.

**Fix.** A block with no copy gives up a fragment only in the batch that hears of a proof of all twelve. The proof finds the rot, which is mended first.

**Cost.** One more reading of each block that is decoded where no datanode is free.

**Test.** `decoding_gives_up_no_fragment_while_four_others_are_corrupt_unnoticed`.

**Found by.** [A trial of leads](../reviews/blocks-leads.md) from independent readings of the code.
