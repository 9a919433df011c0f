# Asking which transactions are doomed stalled everybody's commits

**Showed.** A user opened 400 transactions that had each read a file of 32,000 extents, changed its last byte, and asked about them all.
Another's commit waited for every one.

**Cause.** The sequencer confirms each loss by validating the transaction. Only commits had been made to [go one at a
time](refused-truncates-stall-all-commits.md).

**Fix.** A long confirmation waits for its user's others, and for his long commits.

**Test.** `others_commits_pass_a_users_questions_about_long_transactions` was seen to fail without the fix.

**Cost.** Tasks that have read over 2,048 extents of a changed file are told one after the other.

**Attempt to break it.** An independent review ran twelve tasks that each read a file of 5,000 extents and wrote to it. The job published
after 21 conflicts, in the same time as on `e9bd3a6`, and twelve tasks that raised one counter left it at 12. The attack itself was not run
again.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
