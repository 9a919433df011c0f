# One large read over a slow link never ended

**Showed.** At 500 KB/s, a `batch` read of 24 MiB, which needs 50 s, had not ended after 300 s. An independent review found it.

**Cause.** It came from [the fix for long reads](long-read-fails-on-slow-link.md). The read's later requests expired behind its own first
answers. All that had arrived was thrown away, and the whole was asked for again with a new timeout, to the same end.

**Fix.** The read keeps the start that has arrived, and asks only for the rest. One that had no snapshot pinned begins again once, with one.

**Test.** `one_read_ends_though_its_tickets_expire_behind_its_own_start`, in `crates/app/cli/tests/program/slow_links.rs`, takes the same steps.
Without the fix it was stopped after 400 s. With it, it takes two or three minutes.

**Cost.** What arrives beyond the first gap is fetched again.

**Attempt to break it.** An independent review limited a client's whole link with the kernel. A read of 24 MiB ended at 250 KB/s, and gave one whole version when the file was replaced meanwhile.
So did one of 12 MiB at 125 KB/s with one datanode's copy rotten. But a read failed for good if its datanodes restarted after its first 30 s: see [slow-read-has-no-second-try](slow-read-has-no-second-try.md), whose fix has replaced this one.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
