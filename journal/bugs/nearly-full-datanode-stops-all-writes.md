# One nearly full datanode stopped all large writes

**Showed.** The only datanode of a rack had room for a block's bytes, but not for its sums. Every commit had to have a copy there,
and it refused each.

**Cause.** The keeper compared free space with the size of a block, and not with what a copy takes.

**Fix.** It counts a page of sums for each part.

**Test.** `a_datanode_with_room_for_a_blocks_bytes_but_not_its_sums_is_full`, in `crates/meta/block-manager/tests/scenarios/dead_ends.rs`. It
failed without the fix. The reproduction then passed.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
