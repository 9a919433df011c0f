# Namenodes whose disks were filled to the last byte could commit no removal

**Showed.** Another file took all that was free on the three disks, and the namenodes restarted. No view formed, so `snapshot delete` failed for as long as that file stayed.

**Cause.** The reserve holds back only users' commits. And with less than half of it left, a removed tree was never taken apart, even if no snapshot saw it.

**Fix.** Each namenode holds back room in the file `spare-room` (`replica/ballast.rs`). It gives up half when its log is full and fewer than two can write. `status` and the runbook
tell the administrator to remove the rest if that is taken too. While nothing is pinned, taking trees apart may use half of what is truly free, beyond 1 MiB. A disk without room for a whole
segment of the log gets short ones. Without that, taking 208,000 files apart ran down 14 MiB in three minutes and all but stopped; with it the free room held, at about 300 files a second.

**Test.** `disks_that_something_else_has_filled_to_the_last_byte_still_take_removals` in `cli/tests/program/namenode_room.rs`, which failed without the fix, at its first removal. It fills the disks
twice. The short segments have a test in `replica/src/log/tests.rs`, which was not run without them. On such disks each namenode was also rebuilt from an empty folder, and rejoined. Most of
the tree was then still there, so additions were still refused, and that a rebuilt store makes room for them was not seen.

**Cost.** 32 MiB of each namenode's disk, or a sixteenth of a small one. A filesystem without `fallocate` gets none. The answer about a namenode's room has a new field.

**Attempt to break it.** An independent review filled disks of 96 MiB with 150,000 folders, and removed them. Additions were still refused 25 s later. After each namenode was rebuilt as the runbook says, they
had 40 MiB free instead of 28, and additions were taken; the tree was still being taken apart meanwhile. A sparse copy of a folder got its `spare-room` back. The test could have waited for ever if all three had trimmed their logs before it looked; it now fills them again.

**Found by.** Not recorded. It was met while other bugs were being fixed.
