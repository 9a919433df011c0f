# A short read stopped watching a paused datanode after one late timer

**Showed.** The client's test `a_short_read_does_not_wait_to_be_sure_that_a_datanode_is_paused` hung once on a very busy machine.

**Cause.** When its timer fired late, a short read concluded that the client was slow, and never looked again. It then waited for
the ordinary timeouts, which that test turns off.

**Fix.** It looks again.

**Test.** That test, run while its process is stopped for 60 ms at a time. Without the fix it hung in 3 runs of 5, and with it in
none. No test in the repository brings the late timer about on purpose.

**Cost.** A client that is often held up may ask a second copy a little more often, within its retry budget.

**Attempt to break it.** An independent review only read the fix, and found nothing.

**Found by.** The project's own tests.
