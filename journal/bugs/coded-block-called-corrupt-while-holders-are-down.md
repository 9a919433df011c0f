# A coded block was called corrupt while its holders were down

**Showed.** Four holders were off for over 30 s, and a fifth lost its disk. A job that read the block failed for good, though eleven fragments existed.

**Cause.** Written-off datanodes' fragments leave the rows. Readers were told of such datanodes only if fewer than two pieces were listed, and seven fragments are more than two.

**Fix.** The test is now the block's redundancy. A datanode that decodes is given the unaccounted ones as sources too, so it says corrupt only once they have answered.

**Cost.** None.

**Test.** `coding::a_block_is_not_called_corrupt_while_datanodes_that_were_written_off_have_its_fragments`.

**Found by.** An independent test of blocks, on `caa620de`.
