# A block that had waited long for its turn failed without being tried

**Showed.** With one of two datanodes cut off from the client alone, nine of twelve writes failed with "no namenode is the coordinator", which was untrue.
A long put to slow datanodes failed in the same way when they paused. An independent review found it.

**Cause.** A block leaves its queue when nothing has moved for half its timeout. That timeout had run from when it joined the queue, so it could be over before
a ticket was asked for.

**Fix.** Such a block has the other half of its timeout left. And parts count as movement only if a second copy has taken them, up to a limit for each block. Otherwise
the lone copy of each block that leaves could keep all the others waiting for another half.

**Test.** `blocks_that_waited_long_for_their_turn_have_time_left_when_the_datanodes_pause`, in `crates/access/client/tests/scripted/writing.rs`, failed without the fix.
The twelve writes then failed with the true reason, within 11 s of a timeout of 6 s. The rule for parts comes from reading, and has no test of its own.

**Cost.** A write to datanodes that do not answer may fail up to half a timeout later.

**Attempt to break it.** An independent review put 6 MiB over a link that the kernel held to 125 KB/s, and cut one of two datanodes off from the client alone. A cut of 24 s failed the put after 39 s, since
[its slow crossing had used up its timeout](put-fails-on-a-very-slow-link.md). With a lasting cut it still [blamed the coordinator](slow-put-blames-the-coordinator.md). Both are fixed.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
