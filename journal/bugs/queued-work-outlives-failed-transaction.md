# Work on a queue can commit after its transaction has failed

**Showed.** A block put a name on a queue and failed. An older thread took the name afterwards, and its write through `spec` committed. So did the waiting tasks
of a `ProcessPoolExecutor`, a `multiprocessing.Pool` and a `ThreadPool`, and a `Process` that the block had started.

**Cause.** Nothing showed which block a piece of work came of.

**Fix.** The standard library's pools, threads and processes are fixed. The calls that hand them work mark it with its block, and the mark travels with a pickled
task. A process notes each commit in a file with no name, which its children read. Marked work may change nothing until its block has committed, unless it can join it.

**Other queues remain open, and have no fix.** A name may pass by a list, a socket or a flag, none of which can be marked. Nor does anything show which of the names that a
thread has taken a write is for, and to refuse them all would stop every sound worker after one failure.
Two tests show it. In `test_tasks_that_are_older_than_a_failed_block_go_on`, and in the one that is expected to fail, a task that is older than the block waits until that has failed, and then
calls `spec.pipe` with a name. The first must be saved and the second must not. They differ only in where the string came from, which passes through nothing of ours.
Wrapping `queue.Queue` was tried: each item bore its block's mark, and so did its taker until the next `get`. That stopped a worker that takes one item at a time. But one that takes two before it writes
still committed the failed item, one that threw the item away was refused its own later write, and `SimpleQueue` and `deque`, which are written in C, were as before. So it was not kept.

**Test.** In `integrations/python/tests/test_workers.py`, `test_a_task_that_waits_in_any_pool_…`, `test_a_process_commits_only_if_…` and `test_what_late_work_hands_on_…` failed without the fix.
`test_work_on_a_queue_of_ones_own_commits_nothing_once_its_block_has_failed` is expected to fail.

**Cost.** Importing `pactfs.fsspec` wraps twelve methods of the standard library, which act as before outside a block and its work. A process keeps a byte for each
transaction. A child that cannot read its parent's descriptors, or outlives it without having seen the commit, is refused. So is marked work while the commit is under way.

**Attempt to break it.** An independent review found that [a thread whose target is a pool's `map` went unmarked](marks-break-threads-and-processes.md), which is fixed.
Another looked for a fix for other queues, by reading, and found none.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).

**Mended again, with no patch.** An independent test of the clients showed it once more. A filesystem whose transaction has failed now refuses changes outside a transaction, except from the context that saw the failure, and leaves fsspec's cache of instances. So threads need a new filesystem for new work. `test_work_that_a_failed_block_left_in_a_pool_is_refused` shows it. [Work that names a URL is left](queued-url-outlives-failed-transaction.md).
