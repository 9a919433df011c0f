# `fsck` turned a readable file into a lost one

**Showed.** Both copies of a large block had one flipped bit, in different places. The first that was found was deleted, and with
it the only good instance of the other's damaged chunk.

**Cause.** A corrupt copy was doomed as soon as the rows listed one other, which nobody had read.

**Fix.** Unless the block has two others, a corrupt copy is kept until the datanode with the other has read all of it. If that is
corrupt too, a third datanode makes a good copy from the two. It takes each MiB whole from one of them, so two that are damaged
within the same MiB are both kept, and not mended. Nor are they if no third datanode has room. Beyond 65,536 corrupt copies at
once the old rule applies. [A later fix](three-rotten-copies-lose-a-good-chunk.md) took out both exceptions.

**Test.** `two_copies_that_are_rotten_in_different_places_make_a_good_one`, in `crates/app/cli/tests/program/datanode_disks.rs`. It
failed without the fix. The reproduction then passed. The keeper's test of a block with three corrupt copies demanded that only
one be kept, and now demands two.

**Cost.** With two copies, mending one takes a read of the other first. A datanode that is told to fetch a block which it holds
now reads it.

**Attempt to break it.** An independent review reran the reproduction, which passed. It mended what was left for damage within one
MiB: see [rot-in-one-part-is-never-mended](rot-in-one-part-is-never-mended.md).

**Found by.** The independent reviews of `e9bd3a6`.
