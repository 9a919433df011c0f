# A probe that timed out could end the slow transfer that it waited behind

**Showed.** A call timed out behind a long frame that was crossing a slow link. Their connection was closed, and the frame was lost. An independent review found it by reading, and then in a test.

**Cause.** A connection is replaced when a call times out and nothing on it has been answered for long: 30 s, or 2 s where it detects no cuts. One answer to a read can take longer than that.

**Fix.** A connection on which a frame has lately been getting on is left alone.

**Test.** `a_call_that_times_out_leaves_a_slow_transfer_alone`, in `crates/base/net/tests/calls.rs`. It failed without the fix.

**Cost.** A connection that detects no cuts, and is cut just after it was slow, is replaced up to 15 s later.

**Attempt to break it.** An independent review had a client list 20,000 names at 100 KB/s, and then at once paused the coordinator, or killed it. That client's next commit took 0.64 s and 0.07 s.
By reading, the wait for a slow connection delays no eviction, election or turn to another datanode, which have timers of their own.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
