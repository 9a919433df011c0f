# Compaction pointed a clone at a block whose datanodes were all down

**Showed.** A file was compacted into a new block, and that block's datanodes went down. Its clone could still be read from the old blocks, until compaction relinked it to the new one.
That frees the old blocks, so the clone would have been lost with those datanodes. No release had this.

**Cause.** Relinking judged the new block by its row, which still lists copies that are corrupt or have just gone down. It also skipped the check of machines and racks that a rewrite makes.

**Fix.** A twin is used only if all the copies that its block wants are live and not known to be corrupt, and are as far apart as the old blocks' are. Otherwise the clone gets its own copy.

**Test.** `none_gives_up_its_own_blocks_for_one_whose_datanodes_are_down`.

**Found by.** [An independent review](../reviews/night-0.8.0.md).
