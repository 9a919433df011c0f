# A namenode with almost no room takes one checkpoint after another while a heavy load lasts

**Showed.** Its store took 105 MiB, and clients copied and removed over 10 MiB of rows a second. With 24, 36 and 50 MiB free it began eight checkpoints in under 10 s, and was no member. With 70 it rejoined after four.
The others served throughout, and each time it rejoined within 3 s of the load's end.

**Cause.** With [under about 40 MiB free](tight-namenode-takes-needless-checkpoints.md) it takes only a backlog that fits at once, and more than that is committed during each checkpoint. This load also makes its store grow by some 25 MiB.

**Fix.** None. [Flushing between pieces](tight-namenode-waits-for-timed-flushes.md) mended the case with 120 MiB, and not these. A lower threshold was not tried: it is what keeps a namenode from
[rejoining with no room to flush](emptied-namenode-fills-up-again.md). And a member logs 5 s of commits between flushes, which at this load is more than such a disk has free.

**Test.** `bugs/open/tight-namenode-repeats-checkpoints`.

**Cost.** Until the load falls or it is given room, the cluster has no namenode to spare.

**Attempt to break it.** There is no fix to break.
