# Resumed decoding destroyed a block whose copy had rotted unnoticed

**Showed.** A block rested on one copy and eleven fragments. The copy and three fragments rotted. `set-coding none` deleted one of the eight good fragments.

**Cause.** A listed copy was trusted, however long ago it had been read.

**Fix.** A fragment makes way for another copy only in the batch that hears of a copy just read whole.

**Cost.** One more reading for each copy after the first, where no datanode is free.

**Test.** `decoding_gives_up_no_fragment_for_a_copy_that_is_corrupt_unnoticed`.

**Found by.** An independent test of the fixes to blocks, coding and snapshots.
