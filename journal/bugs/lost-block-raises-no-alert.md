# A block whose copies were all corrupt showed in no status or metric

**Showed.** A reader and `fsck` had found it lost. `status` said "not all counted yet" and gave no advice, and `pactfs_under_replicated_blocks` was left out.

**Cause.** Corrupt copies stay listed until a good one is known, so the block was not counted as short; and while any is known, a zero is withheld.

**Fix.** Blocks that corrupt copies leave short are counted, and `status` says so if one has no intact copy. Only a page of those copies is looked at, so the count is still a lower bound.

**Test.** `a_block_whose_copies_are_all_corrupt_is_counted_as_short`, in `crates/meta/block-manager/tests/scenarios/rot.rs`, failed without the fix. The reproduction then exited 0.

**Cost.** While copies are corrupt, each status reads up to a page of rows more.

**Attempt to break it.** An independent tester reran the reproduction, which passed, and tried a block with one corrupt copy and the other on a dead datanode. That block was counted as short, also after a failover and a restart of its holder, but `status` gave no advice though it could not be read.

**Found by.** An independent tester of the operator's tools.
