# A job in a `ThreadPool` was refused after its own block failed

**Showed.** A function under `ThreadPool(2).map` caught the failure of its own `with spec.transaction`, and went on to write by URL. That raised `Invalid`, as did the rest of the map. In a `ThreadPoolExecutor` it went on.

**Cause.** Since a failed block marks the jobs of `multiprocessing`'s pools, it marked the one that held the block too.

**Fix.** That job is left out, unless an earlier failure has marked it. A block cannot have handed over the job that it runs in.

**Cost.** None.

**Test.** `test_a_pools_job_goes_on_after_a_block_of_its_own_has_failed`, which failed before.

**Found by.** An independent test of the connectors' fixes.
