# Failovers prolonged a dead mount's lease

**Showed.** After a lease's holder was killed, another mount opened the file in 19.8 s. With three pauses of the coordinator 6 s apart it took 27.4 s. With 4 or 2.5 s between them it got `EBUSY` after 30 s.

**Cause.** A new coordinator inherited only [whole quarters of a lease](outcome-stays-open-through-failovers.md), and always allowed the last. So reigns of under 5 s counted for nothing.

**Fix.** From format 7 a session's row records fortieths. That begins once its client is a quarter late, or at once in a reign that has not heard it. A successor always allows the last tenth.
So a series of failovers forgets up to 5 s once, and then under half a second each. Time with no coordinator is still not held against a client.

**Cost.** A dead client's row is written up to 36 times, where it was three.

**Test.** `nor_do_reigns_that_are_shorter_than_a_quarter_of_the_lease`, in the simulator.

**Found by.** [An independent test of the mount](../reviews/mount-overlapping.md), and repeated by [a trial](../reviews/strict-checks.md).
