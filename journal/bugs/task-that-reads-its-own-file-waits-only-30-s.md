# A task that reads back its own file waits only 30 s for its holders (open)

**Showed.** A task read a file that it had written, while the holders were away for 50 s and other datanodes were up. It was cut short after 30 s and run again, as in 0.6.0.

**Cause.** A transaction's own blocks are located with no holder marked as unlikely, so the read sees no outage. Only writes have [the long wait](../waiting-for-own-blocks.md).

**Fix.** None has been tried. Reads need that wait too.

**Test.** [A script](../../bugs/open/task-that-reads-its-own-file-waits-only-30-s).

**Found by.** An independent test of the fixes to jobs and batch scripts.
