# A store that had been set aside was deleted unasked, if its log was lost too

**Showed.** The others had been restored from backups, or held another filesystem. The namenode rejoined them, and deleted the only copy of its newer commits, though nearly every page was sound.
So it did if it had only an older part of its log. And a log that had rightly been kept was deleted once a later one had been set aside beside it.

**Cause.** Only the highest batch that any set-aside log named was asked about. With no log that was the start of every history.

**Fix.** A view must hold the last batch of everything that is to go (`replica/aside.rs`). A damaged store is opened without being written to, and names its own from its header and its lineage.
Logs name the last of each epoch. A store that cannot tell is renamed `rows.aside-N.kept` before a new log is begun, and so is one whose commits the others lack. Only an operator removes those.
A damaged store of another filesystem now keeps its namenode from joining, as a sound one does.

**Test.** `cli/tests/program/namenode_aside.rs`. Three of its tests failed without the fix, and the fourth sees that what the others hold still goes.
`a_peek_at_what_was_set_aside_is_right_or_silent_and_changes_nothing` in `store/tests/store/last_copy.rs` rots each page in turn.

**Cost.** A store that is unreadable takes its room until an operator removes it. So does one that the disk fails to read at a start.

**Attempt to break it.** At first a log spoke for a store that could not name its last batch. An independent review [made that delete the last copy](short-log-speaks-for-unreadable-store.md), and took it out.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
