# A namenode that had just stored a checkpoint could stop, saying that its files were removed

**Showed.** An independent review found it by reading, and a test then showed the store denying that it was in place. It came with the fix for
[emptied-namenode-passes-wait-safe](emptied-namenode-passes-wait-safe.md).

**Cause.** The new file takes the old one's name, and only after an fsync of the folder do readers turn to it. A look in between saw an open file with
no name.

**Fix.** Before it says no, the store waits for any replacement to end, and looks again.

**Test.** `a_database_stays_in_place_while_it_grows_shrinks_and_is_replaced` in `store/tests/store/last_copy.rs`, which failed without the fix.

**Cost.** None known.

**Attempt to break it.** An independent review only read it. The second look takes the lock that a replacement holds from before the rename until the
view has changed, and it found no gap. That look may wait for a flush, on a thread that may block.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
