# Datanodes that were full for five seconds failed a job

**Showed.** Its tasks used up `max_attempts` within moments, and its finished work was thrown away.

**Cause.** `no_space` from the datanodes counted as a task's own failure.

**Fix.** It is an interruption of its own kind. The task waits a second, and then twice as long each time, and fails at the ninth, so that a job which
is too large for the cluster still ends. The scheduler likewise waits up to four minutes for room for a job's seal, manifest and record of reads.

**Test.** The simulator's `a_task_is_not_blamed_for_full_datanodes` failed without the fix, and the reproduction now exits 0.
`a_task_waits_minutes_for_room_on_the_datanodes_but_not_for_ever` checks the bound. The scheduler's own waiting has no test.

**Cost.** A task that fills the cluster does so nine times before its job fails. Attempts have a new cause, `no_room`.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. The test of the bound failed when that was lifted.

**Found by.** The independent reviews of `e9bd3a6`.
