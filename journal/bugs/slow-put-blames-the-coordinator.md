# A put that could not reach a datanode blamed the coordinator

**Showed.** At 125 KB/s, with one of two datanodes cut off from the client alone, `put` failed with "coordinator nn1: no answer in time". The coordinator was well.

**Cause.** A block's last request for a ticket had only what was left of its timeout, which on a slow link was less than a round trip.

**Fix.** Such a request has a sixth of the timeout at least.

**Test.** `a_put_whose_time_runs_out_as_it_asks_for_a_ticket_blames_the_datanodes`, in `crates/access/client/tests/scripted/retrying.rs`. It failed without the fix.

**Cost.** A write may fail up to a third of its timeout later.

**Attempt to break it.** An independent review paused one of two datanodes during a slow put, and in another run slowed it to 700 bytes a second. Both errors spoke of the datanodes.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
