# A URL that a failed block left in a pool is written all the same (open)

**Showed.** `with spec.transaction` hands a pool some work that writes to a URL, and fails. Work that starts afterwards commits by itself. Late work on `spec` itself joins a retry, if one has begun.

**Cause.** Python does not record who queued the work. The thread makes the same calls as for work that was queued after the block.

**Fix.** A failure marks each item that waits or runs in a `ThreadPoolExecutor`, and each other thread that was started during the block. Their changes by URL are refused, and such an item cannot join a retry. A look at the queue is not enough, since an item can be on its way to an idle thread. So idle threads are given a barrier, and then looked at.

**Still open** for other queues to older threads, and for pools of processes. Refusing all their later writes would do, but `test_a_pool_that_forks_its_workers_in_a_block_serves_later_work` shows a sound program that needs those. `txn.filesystem()` does not have the fault.

`multiprocessing.pool.ThreadPool` numbers all its jobs from one counter, so there a failure marks every lower number. `test_so_is_one_that_it_left_in_a_pool_of_multiprocessings` shows that; the same case was expected to fail before.

**Left to try.** A pool of processes has the same numbers, but its workers would have to be told of the failure.

**Why no rule can decide it for every queue.** Put an item on a plain `queue.Queue` within the block, or just after it has failed, and let an older thread take it later. That thread's state and calls are the same in both cases. The first write must be refused and the second saved. Only the queue's contents at the failure differ, and finding every queue takes a scan of the heap.

**Cost.** Unrelated work that was queued at the failure is refused too, unless it has `join=False` or a transaction of its own. The fix uses private names of `concurrent.futures`.

**Test.** `test_a_url_that_a_failed_block_left_in_a_pool_is_refused` and those after it. The one in `test_open_bugs.py` is expected to fail.

**Found by.** Reading, while its family was mended.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The same program goes wrong there too.
