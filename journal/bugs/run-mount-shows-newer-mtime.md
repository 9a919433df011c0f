# `run --mount` showed old bytes with the newest time

**Showed.** A backup by `rsync -a` kept the old bytes under the new time, and later backups skipped the file.

**Cause.** The same as in [snapshot-shows-later-times](snapshot-shows-later-times.md).

**Fix.** The same.

**Test.** `times_and_counts_of_links_are_those_of_the_snapshot_and_cause_no_conflict` fails on the program from before the fix. The
reproduction now exits 0. The test reads through commands, not through a mount.

**Cost.** None beyond that one's.

**Attempt to break it.** An independent review reran the reproduction, and read how the mount uses a stat's count of links and last change.
It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
