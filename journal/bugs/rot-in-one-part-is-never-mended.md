# Two copies that were rotten within the same MiB were never mended

**Showed.** Both copies of a block were damaged, in different chunks. Both were kept, but no good one was made, and `wait-safe`
never returned. With the usual 1 MiB blocks, that is so for any two rotten copies.

**Cause.** A fetch took each MiB whole from one holder.

**Fix.** If several holders find a piece corrupt, it is fetched again chunk by chunk, each from any holder.

**Test.** `two_copies_that_are_rotten_in_the_same_part_make_a_good_one`, in `crates/app/cli/tests/program/datanode_disks.rs`. It
failed without the fix.

**Cost.** Each try at a block that cannot be mended takes up to 32 more short reads. The good copy still needs a third datanode
with room, and until it is made a read that spans both damaged chunks fails.

**Attempt to break it.** An independent review damaged real copies of a compressed block, of one that compresses in part, and of
one with a short last chunk. It also damaged three copies in one place each, with no spare datanode. Each was mended, and read
back right. Two copies with the same bad chunk gave an error, and both were kept. But three copies with two bad chunks each lost a
good chunk: see [three-rotten-copies-lose-a-good-chunk](three-rotten-copies-lose-a-good-chunk.md).

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
