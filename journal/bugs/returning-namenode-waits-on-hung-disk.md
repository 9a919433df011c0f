# A returning namenode asked only the follower whose disk hung

**Showed.** Writes stayed stopped, although it and the coordinator were healthy.

**Cause.** `catch_up_source` always chose the same follower.

**Fix.** It prefers a source whose disk has not been at one write for 3 s, and then one that did not fail last time. A call to a hung source is given
up once another could serve. That holds for checkpoints too.

**Test.** `a_namenode_does_not_catch_up_from_a_hung_disk` in `commit/tests/protocol/disks.rs`, which failed without the fix. The reproduction exits 0,
with a wait of 4 s.

**Cost.** A checkpoint that is given up starts again from its beginning.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
