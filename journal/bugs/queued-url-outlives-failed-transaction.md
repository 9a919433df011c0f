# A URL that a failed block left in a pool is written all the same (open)

**Showed.** `with spec.transaction` hands a pool some work that writes to a URL, and fails. Work that starts afterwards commits by itself. Late work on `spec` itself joins a retry, if one has begun.

**Cause.** Python does not record who queued the work. The thread makes the same calls as for work that was queued after the block.

**Fix.** None. It would take a patch of each kind of pool, or refusing all later writes by those threads. `txn.filesystem()` does not have the fault.

**Test.** `test_a_url_that_a_failed_block_left_in_a_pool_is_refused`, which is expected to fail.

**Found by.** Reading, while its family was mended.

**An independent review** refuted this for `ThreadPoolExecutor`, whose waiting work can be noted at the failure through private names. That is left to try.
