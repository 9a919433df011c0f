# Repeats of one user's commits that lacked receipts held up everybody's

**Showed.** A user kept 100 transactions of 30,000 edits open, with no receipts, and asked again for all their commits at once. Another's
commit waited behind nearly all of them.

**Cause.** Such a commit stays open, so that its client can store the blocks again. A repeat is a few bytes, and has the sequencer go
through all the edits. Only the user's 1 GiB of open transactions bounded that. The same goes for a commit that waits for room.

**Fix.** When a transaction of more than 256 KiB asks to commit again, it counts as [a long commit](refused-truncates-stall-all-commits.md).
A user's long commits enter the sequencer's queue one at a time.

**Test.** `repeats_of_commits_that_lack_receipts_do_not_fill_the_sequencers_queue` was seen to fail without the fix.

**Cost.** One user's large commits that are repeated no longer share a batch. Others still wait for one of them at a time.

**Attempt to break it.** An independent review only read it, and found no repeat that avoids the queue of long commits.

**Found by.** Not recorded. It was met while other bugs were being fixed.
