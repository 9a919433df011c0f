# One user's renewals could stall everybody's commits

**Showed.** A user listed 80,000 transactions in each of 200 sessions, and then ended them all with a few KiB of renewals. Another's `mkdir`
waited until it timed out.

**Cause.** The bound on a list was for each session, and renewals and aborts pass no admission.

**Fix.** The bound of 80,000 is now for all of a user's sessions together. His renewals and aborts that are in the pipeline may together
name only that many, and further ones wait for his own.

**Test.** `a_user_cannot_store_up_work_for_the_sequencer_in_many_sessions`, which was seen to fail without the fix. It checks the bound on
lists, and not the wait. The reproduction now exits 0.

**Cost.** A session's renewals are taken one at a time. Others' commits can still wait for one renewal of 80,000.

**Attempt to break it.** An independent review reran the reproduction, and [stalled commits with requests about no
session](unknown-sessions-stall-all-commits.md). That is fixed.

**Found by.** The independent reviews of `e9bd3a6`.
