# A namenode on a tight disk took a checkpoint for a backlog that it had room for

**Showed.** With 240 MiB free, it took one in place of 64 MiB of batches. By reading, it would take another for what was committed meanwhile, giving up its store each time if two did not fit, for as long as a heavy load lasted.

**Cause.** [The rule](emptied-namenode-fills-up-again.md) wanted room for the whole backlog at once. But each flush lets the log be trimmed, and a backlog need not make the store grow.

**Fix.** A namenode that has a store goes on with batches while it has room for the next piece, and waits for a flush when that would make room (`replica/catch_up.rs`). Only with under about 40 MiB free after that, or with no store, does it ask for a checkpoint.

**Test.** `by_batches_if_a_long_backlog_fits_a_piece_at_a_time` in `cli/tests/program/namenode_catching_up.rs`, which failed without the fix.

**Cost.** On a tight disk, catching up goes at the pace of the flushes. With under 40 MiB to spare beside its store, a namenode may still take one checkpoint after another until the load falls or it is given room.

**Attempt to break it.** An independent review started a tight namenode under a load of 13 MiB of rows a second, and broke it twice.
It [caught up more slowly than the others committed](tight-namenode-waits-for-timed-flushes.md), which is fixed. With less room [the checkpoints do repeat](tight-namenode-repeats-checkpoints.md), which is fixed too.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
