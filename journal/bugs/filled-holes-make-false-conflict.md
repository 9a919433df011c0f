# In a very sparse file, a transaction could lose a conflict to a write far away

**Showed.** In a file of over 32,768 pieces, a transaction rewrote 8 bytes while somebody wrote one byte 600 KB further on. It lost, and was told that its bytes had been changed. A retry commits.

**Cause.** Compaction [fills small holes](../sparse-files.md), and gave the whole new extent its own batch's version.

**Fix.** The zeros take [the age of their hole](../sparse-files.md#filling-without-conflicts), and validation no longer counts them.

**Test.** `filling_holes_makes_no_reader_lose_to_a_write_elsewhere` and the two after it. `a_read_conflicts_exactly_if_it_would_now_read_differently` now runs each seed with filling too.

**Cost.** A punch or a truncation of a filled hole is a change to those who read it, though it reads as before. A hole is filled only when the transactions that are older than it have ended. A read across holes costs a second scan at commit, if its extents have been rewritten since.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the core.
