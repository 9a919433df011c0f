# A coordinator that many machines could not reach stayed in office

**Showed.** On 500 nodes the coordinator was cut off from 109 machines for 25 s. The other namenodes could reach them, but their work waited out the cut.

**Cause.** It gave way only if a peer was called by twice as many datanodes. Those that are content call no peer, so that took a cut of two thirds.

**Fix.** It also gives way if a fit peer can be reached by more datanodes, two and one in 32 at least, for 17 s with no break. So work still waits about 20 s, and no longer for the whole cut. [The options](../waits.md#a-coordinator-that-some-cannot-reach).

**Cost.** A failover, at most once in ten minutes for each namenode. Heartbeats have a new field, in format 9. Machines with no datanode are not counted.

**Test.** `a_coordinator_that_a_quarter_of_the_datanodes_cannot_reach_gives_way_once` in the simulator, which failed before. Two more show that it stays while a link flaps, and that the office does not go round.

**Found by.** A run under faults on 500 nodes.
