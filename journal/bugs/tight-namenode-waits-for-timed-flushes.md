# A namenode on a tight disk caught up more slowly than the others committed

**Showed.** It had 120 MiB free beside a store of 105 MiB, and two clients copied and removed 13 MiB of rows a second. After 100 s it was no member. By half that time it was 6,000 batches behind, and each of the others kept 959 MiB of log for it.

**Cause.** [It waited for a flush](tight-namenode-takes-needless-checkpoints.md) whenever it had no room for the next piece, but did not ask for one. So it took a quarter of its free room every 5 s at most.

**Fix.** It asks for the flush (`replica/catch_up.rs`, `replica/applier.rs`).

**Test.** `a_namenode_with_little_room_flushes_as_often_as_catching_up_needs` in `replica/tests/cluster.rs`, where no flush ever falls due. It made no progress without the fix.
The first case, with 120 MiB free, then rejoined in 1 s.

**Cost.** More and smaller flushes, while such a namenode catches up.

**Attempt to break it.** An independent review ran the first case's load. With 90, 120 and 200 MiB free the namenode rejoined within seconds, without a checkpoint. With 90 and 120 it was also killed every two seconds or so for 25 s,
and rejoined within 3 s of the load's end. The replicas agreed each time. But the fix asks for flushes only while catching up: with 70 MiB it rejoined, and then [filled its disk for good](tight-member-fills-its-disk-with-its-log.md), twice in two.
That is fixed, by flushes that would now probably let this fix's test pass without it.

The harness's option of free space leaves every other test as strict. They all start their nodes without it, and the disk then answers what the real one does, as before.

**Found by.** An independent review; see [changed-tests](../reviews/changed-tests.md) and [namenodes-fixes](../reviews/namenodes-fixes.md).
