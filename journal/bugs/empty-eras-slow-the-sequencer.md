# A file's empty eras multiplied the work of a commit

**Showed.** In the namespace alone, a commit of 20,000 reads and 20,000 writes in a hole took 2.2 s if 64 empty [eras](scattered-file-cannot-be-truncated.md) lay beyond it, and 0.16 s with one. A transaction may read a million ranges. And emptying eleven files with a few bytes in each queued 201 chores. An independent review found both. They were not tried on a cluster.

**Cause.** The search for a range's extents tries each era until it finds one, and was made anew for each range. And once a commit had cut much from one file, every other file that it cut began an era, so any number of files could be given 64 at little cost.

**Fix.** The sequencer remembers the last gap that it has crossed, until any extent is added. A file's third and later eras each take a cut of over 8,192 pieces of its own, and that search counts against the commit's 200,000.

**Test.** `empty_eras_are_not_searched_again_for_each_range_of_a_commit` and `small_files_gain_few_eras_by_being_cut_together_with_a_large_one`, in `crates/meta/namespace/tests/namespace/stalls.rs`. Both failed without the fix.

**Cost.** A transaction is refused if it cuts over 200,000 pieces from files that each have two eras nearer to their start, counting at most 8,192 for each. Truncating to nothing is not affected.

**Attempt to break it.** An independent review only read it. The remembered gap is forgotten whenever an extent is added or adopted, and when a commit is taken back. The fix keeps no single file from being truncated, since a cut of over 8,192 pieces still begins an era, and removal does not come this way. Smaller cuts of many such files count towards a commit's 24 MiB too, so that may refuse them before the 200,000 do. It changes nothing, and says to split the work.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
