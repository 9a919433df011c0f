# A snapshot showed each file's present time

**Showed.** `get -r --at` gave old bytes the time of a later rewrite, so `rsync` took the two for the same.

**Cause.** The row that holds an inode's time, count of links and last change kept no history.

**Fix.** That row is now versioned like the others. Reading it is still not validated, so times cause no conflict.

**Test.** `times_and_counts_of_links_are_those_of_the_snapshot_and_cause_no_conflict` fails on the program from before the fix. The
reproduction now exits 0.

**Cost.** Store format 5: the table has a new tag. Each batch that changes a folder or an existing file leaves one more old version to
prune, and a snapshot keeps one for each inode that has changed since. The cost in speed was not measured.

**Attempt to break it.** An independent review reran the reproduction, and appended after a snapshot, killed every namenode and removed the
tree. The snapshot's times stayed. By reading, jobs look for changed inputs at the present, and so still see them.

**Found by.** The independent reviews of `e9bd3a6`.
