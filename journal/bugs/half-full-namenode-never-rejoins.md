# A namenode whose store took over half of its disk never rejoined

**Showed.** It built each checkpoint beside its old store, ran out of room, and began again.

**Cause.** The old store was never given up.

**Fix.** When a checkpoint does not fit, the namenode deletes what it has set aside and empties its store. It does so only while a later view serves
without it, on sound disks that hold all that it knew of.

**Test.** `a_namenode_with_no_room_for_two_stores_gives_up_its_own_while_the_others_serve` in `cli/tests/program/namenode_room.rs`, which failed with
the fix taken out. The reproduction exits 0.

**Cost.** Until the checkpoint has arrived there is one stale copy fewer.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
