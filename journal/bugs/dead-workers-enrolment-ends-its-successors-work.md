# A dead worker's late enrolment ended its successor's attempts

**Showed.** A worker was restarted while it was cut off. Ten seconds after the cut healed, its attempts were ended as lost.

**Cause.** TCP delivered the dead process's request late, and any other process was taken for a newer one.

**Fix.** Enrolling is a compare-and-swap. A process that finds its name taken is told by which, and must name that one. Ordering by start time would have rested on clocks.

**Cost.** One more round trip at a restart. `Enrol` has a new field and a new answer, in format 9.

**Test.** `a_dead_workers_enrolment_does_not_end_its_successors_attempts` in the simulator, which failed before.

**Found by.** An independent test of jobs.
