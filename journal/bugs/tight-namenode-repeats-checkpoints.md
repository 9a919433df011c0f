# A namenode with almost no room took one checkpoint after another while a heavy load lasted

**Showed.** Its store took 105 MiB, and clients copied and removed over 10 MiB of rows a second. With 24, 36 and 50 MiB free it began eight checkpoints in under 10 s, and was no member. With 70 it rejoined after four.
The others served throughout, and each time it rejoined within 3 s of the load's end.

**Cause.** With [under about 40 MiB free](tight-namenode-takes-needless-checkpoints.md) it took only a backlog that fits at once, and more than that is committed during each checkpoint. This load also makes its store grow by some 25 MiB.

**Fix.** It came in two steps. Once it has taken a checkpoint it goes on by batches while it has 16 MiB free (`replica/catch_up.rs`), and [its flushes keep pace with its room](tight-member-fills-its-disk-with-its-log.md).
With 70, 50 and 36 MiB it then rejoined under the load and stayed, twice each, after two to seven checkpoints. With 30 that took fifteen. With 24 it still took one after another until the load ended.

Going on with 8 MiB free was tried first. With 36 MiB it then rejoined within a few seconds, three times in three, and stayed. But with 24 its disk filled, once as a member and once before it was one. It could then neither flush, trim
nor give up its store, and stayed out after the load had ended, which is worse. Asking for 24 MiB free did not mend the case with 36.
Where the room is less than the load makes the store grow, it cannot be a member whatever it does.

The second step states the minimum. With less than 16 MiB after a checkpoint, it says that its disk is full, logs what it needs, and waits for that room, or 30 s for the load to fall.
It also stops wasting its room: up to 9 MiB was log that nothing needed. The old log now goes with the old store. Segments, and what is kept just in case, are each at most a quarter of what is free beyond 16 MiB (`replica/log/mod.rs`).

| MiB free | before | with the wait | and with less log |
|---|---|---|---|
| 36 | 8 checkpoints in 5 s, no member | 6 in 71 s, no member | a member after 2, in 5 s |
| 24 or 30 | 9 in 4 s, no member | 6 in 71 s, no member | 6 in 71 s, no member |

Each is one run on a busy machine, the first column with an optimised program. A checkpoint that does not fit beside the old store counts twice.
The last column was taken with segments of a thirty-second. Those were given up, since on a disk of 128 MiB they had the log trimmed sooner, and `by_batches_if_its_only_source_knows_of_damage` failed.
With segments of a quarter, and 36, 37 and 38 MiB free, it was a member after two checkpoints, in 4 to 6 s.
Reserving the log's room in advance was not built. It would not help, since what takes the room here is the store's growth.

**Test.** In `replica/tests/cluster.rs`: `a_namenode_with_little_room_rejoins_though_each_checkpoint_leaves_more_than_fits_at_once`, which made no progress without the first step,
and `a_namenode_with_no_room_for_what_a_checkpoint_leaves_says_so_and_takes_no_other_meanwhile`.

**Cost.** Without the minimum, the cluster has no namenode to spare until the load falls or it is given room. It then rejoins up to 30 s after the load has ended, where it took 3 s.
One that rejoins with very little room can be filled by its store's growth, as any member can, and then waits for room.

**Attempt to break it.** None on the second step. After the first, an independent tester ran the reproduction's load for 30 s with 18, 22, 26, 30 and 36 MiB free, once each. Only with 36 was the namenode a member by then, after 26 checkpoints. None filled its disk, and all were members within 30 s of the load's end.

**Found by.** An independent review of the fixes to namenodes.
