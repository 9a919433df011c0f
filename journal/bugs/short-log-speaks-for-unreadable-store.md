# A store that could not be read was deleted on the word of a log that had lost its end

**Showed.** The others had been restored from backups. The namenode's store had lost its header, and its log its later segments. It rejoined, and deleted the store, which had the only copy of the newer commits.

**Cause.** [The log spoke for a store that could not name its last batch](damaged-store-without-log-is-deleted.md). Nothing shows that a log has lost its end.

**Fix.** Such a store is always renamed `rows.aside-N.kept`, and only an operator removes it (`replica/aside.rs`). `status` names those files when a disk is full.

**Test.** `a_log_that_has_lost_its_end_does_not_speak_for_a_store_that_cannot_be_read` in `cli/tests/program/namenode_aside.rs`, which failed without the fix.

**Cost.** A store whose header is damaged, or a page on the way to its lineage, takes its room until an operator removes it. On a disk with no room for two stores, its namenode stays out until then.

**Attempt to break it.** An independent review ruined one namenode's header twice over. Both stores were kept byte for byte under their own names, and it rejoined each time.
It then ruined all three, removed their logs, emptied the datanodes and started the namenodes twice. The kept stores alone still stopped a new filesystem from being made.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
