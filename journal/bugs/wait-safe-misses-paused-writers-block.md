# `wait-safe` and `drain` missed the block of a paused writer

**Showed.** A writer was paused for 20 s. Each of its block's three disks was called safe to take, and the `put` failed when it woke.

**Cause.** A datanode stopped reporting an unfinished copy as needed once its writer had not asked after it for 20 s.

**Fix.** It reports all of them. `Streams::is_at_risk` judges a block by whether its transaction is open, and whether its parts are on two machines that stay.

**Cost.** Surveys, drains and maintenances wait for a paused writer until it wakes, or its transaction ends.

**Test.** `streams::a_drain_and_a_maintenance_wait_for_a_silent_writer_but_not_for_a_copy_that_it_has_replaced`, in the block manager's scenarios.

**Found by.** An independent test of blocks, on `caa620de`.
