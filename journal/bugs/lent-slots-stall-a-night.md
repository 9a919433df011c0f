# Jobs have stalled for seconds over a lossy link (open)

**Showed.** 5 of 13 troubled nights stalled, over a link that dropped 4% of packets. None of the older program's did. In the three whose logs were kept, namenodes had stood down.

**Cause.** Probably that tasks which lend their slots let more run at once, which made the losses worse.

**Fix.** A task now lends only while its answers take 50 ms or less. Nobody has shown that this ends it.

**Test.** None. The loss came from an overloaded thread of the benchmark's own, and those nights have not been run again.

**Found by.** [The work on a job's start and tail](../start-and-tail.md).
