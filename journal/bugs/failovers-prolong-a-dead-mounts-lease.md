# Failovers prolong a dead mount's lease (open)

**Showed.** After a lease's holder was killed, another mount opened the file in 19.8 s. With three pauses of the coordinator 6 s apart it took 27.4 s. With 4 or 2.5 s between them it got `EBUSY` after 30 s.

**Cause.** A new coordinator inherits only [whole quarters of a lease](outcome-stays-open-through-failovers.md), so each failover forgets up to 5 s of silence.

**Fix.** None has been tried. Recording the silence in finer steps needs a new format.

**Test.** `bugs/open/failovers-prolong-a-dead-mounts-lease`.

**Found by.** [An independent test of the mount](../reviews/mount-overlapping.md), and repeated by [a trial](../reviews/strict-checks.md).
