# A mapping that was made during a slow search lost its lease

**Showed.** A program with very many mappings mapped a file that it had had open for a while, as another mount waited to write. The lease was given away, and its store got `SIGBUS`, in 6 of 12 tries. 0.6.0 does the same.

**Cause.** The search of `/proc` had already passed that process, and the pages were dropped only afterwards. So neither the search nor a page fault told of the mapping.

**Fix.** A search that finds nothing is made again once the pages have been dropped, and a mapping's page fault meanwhile keeps the lease (`vacate_mappings`). So the holder gives way at one moment, that of the first drop.
An older mapping is found. A newer one is a late mapping, as the guide describes it: it keeps the lease if it is touched in time, and otherwise waits for it.

**Cost.** An idle descriptor that could be mapped takes two searches and two drops to give way.

**Test.** `mount::recalls::a_mapping_that_is_made_and_touched_during_a_search_for_mappings_keeps_the_lease`.

**Retested.** An independent test found that this fix lets [a program that keeps mapping a file starve a writer](remapping-program-starves-a-writer.md). It stays, since that program died of `SIGBUS` before.

**Found by.** An independent test of the last mends of 0.7.0.
