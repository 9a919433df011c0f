# A file's count of links includes its names in a tree that has been removed

**Showed.** In the transaction of an `rm -r`, and for others until upkeep has taken the tree apart. A snapshot that is made meanwhile keeps
that count for good: one made straight after the removal of 20,000 files showed 2 links for a file with one name.

**Cause.** `rm -r` removes one name, whatever lies below it. Nothing leads from a file to its names, so only a walk of the tree finds the
counts to lower.

**Fix.** None yet: this is open. Two were thought through, and neither was written. Having `snapshot create` wait for upkeep leaves
transactions wrong, and may wait for ever among other removals. A sound one keeps, for each file with several names, a row for each folder
that holds one, marks a removed tree's top, and has a stat count the folders that still lead to the root. The commit must keep those rows,
since a link and a rename can merge.

**Test.** `bugs/open/link-count-counts-removed-tree` shows it.

**Cost.** The sound fix would add a table to the store.

**Attempt to break it.** None yet.
