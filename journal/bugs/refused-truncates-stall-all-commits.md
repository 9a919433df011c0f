# One user's refused truncates stopped everybody's commits

**Showed.** Each of 1,000 truncates of a file of over 200,000 pieces was refused only after the sequencer had scanned them all. Another
user's commits timed out meanwhile.

**Cause.** A request of a few bytes could ask for a long scan, and any number of them could queue.

**Fix.** The sequencer first looks at up to 2,048 of the extents that a commit would scan. A commit with more leaves the queue, and a user's
such commits then enter it one at a time.

**Test.** `others_commits_pass_a_users_queue_of_long_ones` was seen to fail without the fix. The reproduction now exits 0. The other user
waited at most 1.2 s.

**Cost.** The sequencer looks at a commit's first extents twice. One user's long commits no longer share a batch. Others still wait for one
such commit at a time.

**Attempt to break it.** An independent review reran the reproduction, and [reached the same scans without a
commit](doomed-questions-stall-all-commits.md). That is fixed.

**Found by.** The independent reviews of `e9bd3a6`.
