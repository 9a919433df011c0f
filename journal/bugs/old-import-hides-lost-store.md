# A namenode that had once given up its store threw its log away when it lost the next

**Showed.** In a test of the log alone. After a store was given up for room, the log was filled with batches again, and trimmed. The store was then lost. The start found an empty log with the latest epoch,
set nothing aside, and so knew of no commit. Such a log outranks any older one.

**Cause.** The file `log/import` lets a start finish an import that a crash cut short. It was never removed, and the one left by giving up a store fits any empty store.

**Fix.** The file goes with the first record after the import, which says the same.

**Test.** `a_log_that_has_gone_on_since_its_store_was_given_up_is_set_aside_when_the_next_is_lost` in `replica/src/log/tests.rs`, which failed without the fix.

**Cost.** One more sync of a folder after each checkpoint.

**Attempt to break it.** An independent review killed a namenode as it gave up its store, and it rejoined. The rest it only read. A crash between the record and the removal leaves the file, but then the log has one more record at most, and the next removes it.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
