# A namenode's newer commits were replaced, if the others were restored from backups and had run far past it

**Showed.** Every namenode was restored from an old backup, and they ran on. One was then given back its newer folder. The others had by then made
more commits than it had, and trimmed their logs past its position, so a checkpoint replaced its store, which was the last copy of the lost commits.

**Cause.** A source could tell that a namenode's last batch was not one of its own only while its log reached that position. A namenode that had lost its
log, or was mending rot, took a checkpoint without asking at all.

**Fix.** Each store has a row for every epoch in which batches were born, which says where they begin (`replica/lineage.rs`). An epoch includes its proposer's
random incarnation, so a reused counter does not confuse two. Every request for a checkpoint names the asker's last decided batch, which it takes from its own rows if its log is lost, and
is refused unless the source has that batch. `status` then says that it has commits which the others lack. What was set aside is likewise kept after rejoining, unless the view has the last batch that
its log names. Batches that the namenode did not yet know to be decided cannot be told from aborted ones, and are cut if they are its only difference (now [after being copied](undecided-commit-is-cut-after-restores.md)).

**Test.** `a_namenode_keeps_commits_that_older_backups_have_run_far_past` in `cli/tests/program/namenode_history.rs`, with the folder whole, without its log, and with rot. It failed
without the fix, at the first. The reproduction then exited 0.

**Cost.** The store's format changes, and so do the messages between namenodes. Each change of view that is followed by a batch adds one small row for good.

**Attempt to break it.** An independent review looked for a sound namenode that is now refused, and found none. Under writes, and with the others' logs trimmed, one came back on a folder that was several
views old: whole, without its log, and with rot in a large store. It also came back without its log, without its store, and empty, and all three lost their logs at once. Each time it rejoined.
The rows do grow without bound, by a few dozen bytes for each view. Of what was left, the review [fixed one](full-disk-deletes-what-was-set-aside.md), and [one was fixed later](undecided-commit-is-cut-after-restores.md).

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
