# A snapshot showed each file's present count of links

**Showed.** After one of two names was removed, `du --at` counted the file twice.

**Cause.** The same as in [snapshot-shows-later-times](snapshot-shows-later-times.md).

**Fix.** The same.

**Test.** `times_and_counts_of_links_are_those_of_the_snapshot_and_cause_no_conflict` fails on the program from before the fix. The
reproduction now exits 0.

**Cost.** None beyond that one's.

**Attempt to break it.** An independent review reran the reproduction, and added links after a snapshot, killed every namenode and removed
the tree. The snapshot's count stayed. One that is made just after an `rm -r` keeps a count that is too high: see
[link-count-counts-removed-tree](link-count-counts-removed-tree.md).

**Found by.** The independent reviews of `e9bd3a6`.
