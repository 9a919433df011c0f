# A snapshot refused a file to some of those who had lost it with one tree

**Showed.** In an independent review's test. A file was linked into twenty users' private folders, and the tree that held them was removed. All could
read it in a snapshot until upkeep had run, and then only eight.

**Cause.** The file's fate was one row, which held at most eight ways to it.

**Fix.** A fate holds one way. Each further name that went with the same tree, and was open to somebody else, has a row of its own until no snapshot shows the file.

**Test.** `a_file_that_goes_with_one_tree_stays_open_to_everybody_who_had_a_name_for_it`, which was seen to fail without the fix.

**Cost.** The keys and rows of fates change, within format 6. Upkeep writes at most one more row for each name that it removes, and the largest row is an eighth of what it was.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it, and found nothing.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
