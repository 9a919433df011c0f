# A namenode that was paused while it fetched a checkpoint filled the disk of its source

**Showed.** The source used no page again for a minute, so renames filled its disk, and its file never shrinks.

**Cause.** A checkpoint was held until its connection had been idle for 60 s.

**Fix.** After 3 s without a request it is given up, if the receiver is silent or the disk is nearly full. One that is being fetched is kept, so that
a nearly full cluster can still rebuild a namenode. Then only the reserve holds commits back, and so it is with the checkpoints that `fsck` makes.

**Test.** `a_checkpoint_is_not_held_for_a_receiver_that_has_fallen_silent` in `replica/tests/cluster.rs`, which never ended without the fix. The
reproduction exits 0.

**Cost.** A receiver that pauses for 3 s starts its checkpoint again.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
