# A deposed scheduler could make a paused worker lose its attempts

**Showed.** In the simulator a scheduler was stopped for 40 s, and went on just as the workers were stopped for up to 25 s. A running attempt was lost, though it should outlast 30 s.

**Cause.** The workers had hung up on that scheduler and served its successor. It took that for their death, and [told the coordinator](killed-workers-transactions-last-longer.md) before it noticed that it was deposed.

**Fix.** It first looks whether the lease is still its own.

**Test.** `a_deposed_scheduler_does_not_shorten_a_paused_workers_lease` failed without the fix. It was not tried on real processes.
It first asserted that no attempt was interrupted. That also counts a stand-in which is rightly called off, as happens when the idle worker speaks a moment before the busy one. It now asserts that the first command is still running.

**Cost.** One more query when a worker ends.

**Attempt to break it.** An independent review only read it. If the look at the lease fails, nothing is said, and a dead worker's transactions last as long as a silent one's. A scheduler that is stopped between the look and the request can still send it late. That was not tried.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
