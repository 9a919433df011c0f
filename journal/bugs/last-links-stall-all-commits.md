# One commit that ruled out other links stalled all commits for a minute

**Showed.** A user gave 120,000 files a second name in her folder below `/.pactfs/removed`, and then removed them in one transaction, each with `ExpectLastLink`. Another user's commit waited 56 s, in a debug build on a very busy machine. An independent review found it.

**Cause.** For each such file the sequencer went through all of the transaction's removals, to see whether it brings a kept folder back.

**Fix.** It looks once for each commit.

**Test.** `ruling_out_other_links_costs_a_commit_little_more_than_the_removals`, in `crates/meta/namespace/tests/namespace/stalls.rs`, compares the processor time of such a commit with that of the removals alone. Without the fix it failed, with 11 s against 0.27 s. On the cluster the other user then waited 2.9 s at most.

**Cost.** None.

**Attempt to break it.** An independent review only read it, and found no other work in that check that grows with the whole transaction.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
