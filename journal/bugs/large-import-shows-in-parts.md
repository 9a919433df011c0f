# A very large import shows in parts (open)

**Showed.** An update of 60,000 names showed its marker 0.6 s before its last file. The marker was the oldest.

**Cause.** An update is published by renames, and one transaction holds 24 MiB of them. It took 50,000 at a time, oldest first.

**Fix.** In part: it now tries 200,000 at once, and takes fewer only if they do not fit. That ends the case that was found, and leaves larger ones and longer names.
Swapping whole folders would need few renames, but would replace the folders that people are working in, with their quotas, and would not help an update of many folders. Refusing would leave no way to finish a large move.

**Cost.** One larger commit, and for an update that does not fit, one more that is refused.

**Test.** `an_update_of_over_50_000_short_names_appears_together`, which failed before. The rest has [`large-import-shows-in-parts`](../../bugs/open/large-import-shows-in-parts), which is expected to fail.

**Found by.** An independent test of the operator's tools.
