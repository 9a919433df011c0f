# The transactions of a killed worker stayed open for 40 s

**Showed.** An attempt's transaction was listed for 40 s after `kill -9` of its worker. Twenty are promised, and this worker had no attempts to go on with.

**Cause.** [The longer lease](paused-worker-loses-its-attempts.md) held for every worker. Only the scheduler can tell one that has ended from one that is silent.

**Fix.** When it sees a worker's process end, it tells the coordinator, which gives that worker's sessions the usual lease. Any request in a session gives it the longer one back.
So a mistake, or a successor of the same name, loses nothing, as it would if the scheduler aborted the attempts.

**Test.** `the_transactions_of_a_killed_worker_last_no_longer_than_any_clients` failed without the fix. On real processes they then lasted 20 s.
`a_worker_that_was_wrongly_said_to_have_ended_has_its_long_lease_again` has the other side, and failed when a request did not bring the longer lease back.

**Cost.** The protocol has one more request, `WorkerEnded`. A worker that dies while no scheduler is active, or with its machine, is merely [silent](silent-workers-transactions-last-longer.md). A failover forgets what was said.

**Attempt to break it.** An independent review found by reading that the request ends no transaction by itself, and that only a scheduler's is taken. [A deposed one could send it](deposed-scheduler-shortens-workers-lease.md).

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
