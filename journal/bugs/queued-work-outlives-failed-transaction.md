# Work on a queue can commit after its transaction has failed

**Showed.** A block put a name on a queue and failed. An older thread took the name afterwards, and its write through `spec` committed. By reading, so would the
waiting tasks of a pool of processes.

**Cause.** Nothing shows when a piece of work was queued.

**Fix.** **Open.** [Marking the work that is under way at the abort](pool-tasks-outlive-failed-transaction.md) covers threads and the tasks of thread pools, whose age
can be seen. A thread that serves a queue makes the same calls for a name that was queued after the block, which is sound, so it cannot be refused. Marking the
tasks of a pool of processes has not been tried.

**Test.** `test_work_on_a_queue_of_ones_own_commits_nothing_once_its_block_has_failed`, in `python/tests/test_workers.py`, is expected to fail.

**Cost.** None.

**Attempt to break it.** None yet.
