# A namenode that gave up its store to make room filled its disk again, for good

**Showed.** `a_namenode_with_no_room_for_two_stores_gives_up_its_own_while_the_others_serve` failed once on a busy machine. When made to wait for a flush, it showed
the same with each of 2 to 13 MiB free. It had been passing in the moment between the namenode's admission and its first flush.

**Cause.** The others still had their whole logs, so the emptied namenode fetched batches and not the checkpoint that it had made room for. They took room twice,
in its log and in its store. The store could not be flushed, and so the log could not be trimmed.

**Fix.** The first was a flag in memory, which had a namenode that had emptied its own store ask for a checkpoint. One rule has replaced it. An empty namenode with under 512 MiB free, or [any with under 40](tight-namenode-takes-needless-checkpoints.md), tells its source how long a backlog it has
room for, a quarter of what is free, and is given a checkpoint in place of a longer one. It does so only if it is blank or the others serve without it, since otherwise it could not make room. A source
that knows its store to be damaged sends batches all the same. Giving up a store now gives up its log too. An empty namenode that has no room even for a checkpoint says that its disk is full,
and tries again when there is more, or after 30 s.

**Test.** That test keeps its steps, and also waits for a flush and looks for room. `cli/tests/program/namenode_catching_up.rs` has an emptied folder, a store that was set aside, a backlog that fits once, and a
checkpoint that does not fit. All four failed with the flag. It also has a restart after a wipe, and a damaged source.

**Cost.** The request for batches has a new field. A namenode on so tight a disk may give up its store where batches would just have fitted. If commits during each checkpoint come to more than a quarter of what is
left free after it, it takes one after another until the load falls. A source with rot that nobody has met stops when a checkpoint meets it.

**Attempt to break it.** An independent review [broke the flag](../reviews/namenodes-fixes.md#a-third-review-of-what-had-only-been-read) in the ways that are now tested, and wrote the rule. Another found that the rule [took needless checkpoints](tight-namenode-takes-needless-checkpoints.md).
It found by reading no way to lose the last copy: a store is given up only once a source has found its last batch in its own history, and a later view serves from sound disks.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
