# A namenode with almost no room takes one checkpoint after another while a heavy load lasts

**Showed.** It is open. Its store took 105 MiB, and clients copied and removed over 10 MiB of rows a second. With 24, 36 and 50 MiB free it began eight checkpoints in under 10 s, and was no member. With 70 it rejoined after four.
The others served throughout, and each time it rejoined within 3 s of the load's end.

**Cause.** With [under about 40 MiB free](tight-namenode-takes-needless-checkpoints.md) it took only a backlog that fits at once, and more than that is committed during each checkpoint. This load also makes its store grow by some 25 MiB.

**Fix.** In part. Once it has taken a checkpoint it goes on by batches while it has 16 MiB free (`replica/catch_up.rs`), and [its flushes keep pace with its room](tight-member-fills-its-disk-with-its-log.md).
With 70, 50 and 36 MiB it then rejoined under the load and stayed, twice each, after two to seven checkpoints. With 30 that took fifteen. With 24 it still took one after another until the load ended.

Going on with 8 MiB free was tried first. With 36 MiB it then rejoined within a few seconds, three times in three, and stayed. But with 24 its disk filled, once as a member and once before it was one. It could then neither flush, trim
nor give up its store, and stayed out after the load had ended, which is worse. Asking for 24 MiB free did not mend the case with 36.
Where the room is less than the load makes the store grow, it cannot be a member whatever it does.

**Test.** `bugs/open/tight-namenode-repeats-checkpoints`. For the part that is fixed, `a_namenode_with_little_room_rejoins_though_each_checkpoint_leaves_more_than_fits_at_once` in `replica/tests/cluster.rs`, which made no progress without it.

**Cost.** Until the load falls or it is given room, the cluster has no namenode to spare. One that now rejoins with very little room can be filled by its store's growth, as any member can, and then waits for room.

**Attempt to break it.** An independent tester ran the reproduction's load for 30 s with 18, 22, 26, 30 and 36 MiB free, once each. Only with 36 was the namenode a member by then, after 26 checkpoints. None filled its disk, and all were members within 30 s of the load's end.

**Found by.** An independent review of the fixes to namenodes.
