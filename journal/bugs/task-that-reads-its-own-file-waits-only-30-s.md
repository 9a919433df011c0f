# A task that read back its own file waited only 30 s for its holders

**Showed.** A task read a file that it had written, while the holders were away for 50 s and other datanodes were up. It was cut short after 30 s and run again, as in 0.6.0.

**Cause.** A transaction's own blocks were located with no holder marked as unlikely, so the read saw no outage. Only writes had [the long wait](../waiting-for-own-blocks.md).

**Fix.** A read has that same wait. While it lasts, holders that the coordinator has lost are marked, as those of a committed block are.

**Test.** `nor_does_it_if_the_task_reads_back_its_own_file`.

**Cost.** If the holders are gone for good, such a task is begun again after 15 minutes, and not 30 s.

**Tried since.** An independent test of the fixes reported no bug in this one.

**Found by.** An independent test of the fixes to jobs and batch scripts.
