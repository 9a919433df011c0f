# `fsck` said to run it again, and then failed on the same copy

**Showed.** One bit of one copy was flipped. `fsck` found it, and so did the next one, run at once. An existing test failed every time.

**Cause.** A corrupt copy [now stays until another has been read whole](three-rotten-copies-lose-a-good-chunk.md), and `fsck` ended before that.

**Fix.** After it has counted, `fsck` waits until each corrupt copy has gone whose block has a better one on a datanode that it read. It stops waiting once one takes 20 s.

**Test.** `a_flipped_bit_is_found_and_mended`, in `crates/app/cli/tests/program/block_life.rs`, unchanged. It failed seven times of seven without the fix.

**Cost.** An `fsck` that finds corrupt copies takes longer, by a read of one other copy of each.

**Attempt to break it.** An independent review spoilt two copies each of three blocks. `fsck` took under a second, the next found no corrupt copy, and the files read back whole. With all three copies spoilt in one chunk,
it did not wait, it reported them both times, and the rest of a file could still be read. A datanode that dies during the wait was not tried.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
