# A run or a task that had been given up kept its space

**Showed.** A worker was cut off only from the schedulers. The transaction of its atomic script, or of a cancelled job's task, held its blocks and its snapshot for as long as the cut lasted.

**Cause.** Only a request that ran steps had its warrant checked, and the worker went on renewing its session.

**Fix.** The coordinator remembers the warrant that a worker shows with each transaction. A renewal aborts those whose warrants have ended. [A failover forgot a task's](worker-holds-blocks-after-its-warrant.md).

**Test.** `a_worker_has_the_rights_of_a_job_that_it_was_handed_and_only_while_that_runs`.

**Cost.** One hash and one lookup for each transaction in a worker's renewal.

**Found by.** An independent test of jobs and batch scripts.
