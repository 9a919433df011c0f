# A namenode with a full disk deleted the last copy of commits that it had set aside

**Showed.** The others had been restored from backups, and had run far past it. It had lost its store, so it set its log aside, rejoined, and rightly kept that log. When its disk filled, it deleted it.

**Cause.** With a full disk it asked only whether a view had got as far, by position.

**Fix.** It asks the coordinator whether it has decided the last batch that the log names (`settle_by_asking` in `replica/aside.rs`), also where a checkpoint does not fit. If not, it logs that it keeps the files.

**Test.** `what_was_set_aside_outlasts_rejoining_and_a_full_disk_if_the_others_lack_its_commits` in `cli/tests/program/namenode_history.rs`. Without the fix it passed its first half, and failed on the full disk.

**Cost.** One more request between namenodes. Such a namenode stays full until an operator makes room.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it. No answer, a coordinator that is behind, and one of another filesystem all keep the files.
Only the set-aside log was asked about, so [a damaged store whose log was lost as well](damaged-store-without-log-is-deleted.md) went unasked.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
