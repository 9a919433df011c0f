# Removing the audit log's newest file left no gap

**Showed.** The newest file was removed while its namenode was stopped. Its lines were gone, and no `GAP` covered them.

**Cause.** The next start took the same number again.

**Fix.** A last file with a seal proves that it had a successor. That one's number stays unused, which shows as a gap.

**Test.** `a_newest_segment_that_was_removed_leaves_a_gap`.

**Found by.** An independent test of the core.
