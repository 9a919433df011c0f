# A pool that forked its workers inside a block could never use pactfs again

**Showed.** A `ProcessPoolExecutor` got its first task inside `with spec.transaction`. Long after the block had ended, its tasks were refused.

**Cause.** The forked worker kept the block's context, in which the transaction stayed open for ever.

**Fix.** A process of `multiprocessing` forgets that context as it starts, and goes by the marks on its work, as a spawned one does. A bare `os.fork` is still inside the block, and is refused.

**Test.** `test_a_pool_that_forks_its_workers_in_a_block_serves_later_work`, in `integrations/python/tests/test_workers.py`, failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review only read it and ran its test under load.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
