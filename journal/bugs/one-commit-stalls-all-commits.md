# One commit could keep the sequencer for half a minute

**Showed.** A transaction went over a fragmented file 800 times. When the file had changed, its commit stopped all others until they timed
out.

**Cause.** Each range was remembered, and scanned at the commit, as often as it had been read.

**Fix.** Ranges that meet are joined, so each part of a file is scanned once. [A user's long commits go one at a
time](refused-truncates-stall-all-commits.md).

**Test.** `what_is_read_again_is_not_remembered_again` was seen to fail without the fix. The reproduction now exits 0.

**Cost.** A commit still scans every extent that it read of a file that has since changed.

**Attempt to break it.** An independent review reran the reproduction, and [reached the same scans without a
commit](doomed-questions-stall-all-commits.md). That is fixed.

**Found by.** The independent reviews of `e9bd3a6`.
