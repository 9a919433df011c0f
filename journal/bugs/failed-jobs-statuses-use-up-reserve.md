# The final statuses of failed jobs used up the namenodes' reserve

**Showed.** `many_jobs_that_were_submitted_in_time_cannot_use_up_the_reserve` failed once on a busy machine: its removal got no answer. By hand, its 200 jobs put 6 MiB into each log, both times that it was tried.
The next flush then took the last byte of each disk. The test had been passing by removing its file before that flush, or on half of `spare-room`.

**Cause.** [The jobs' credit](submitted-jobs-use-up-reserve.md) left out the final status, which quotes up to 24 KiB of a task's stderr.

**Fix.** A long error is charged to the credit. With none left, the scheduler tries an addition that can be refused, and if it is, keeps only the error's first 300 characters (`jobs/scheduler/ledger.rs`).

**Test.** That test keeps its steps, and also bounds what the statuses quote. That bound was not run without the fix; the 6 MiB were measured by hand.

**Cost.** On full namenodes, jobs beyond the credit say why they failed only briefly. Ending a job still rewrites its name's record, with up to eight earlier jobs' statuses, outside the credit. That is no more than the submission stored.

**Attempt to break it.** An independent review ran the test's steps by hand. With the fix the statuses quoted 0.6 MiB, and 12 s later each disk had 9 MiB free and a removal committed.
On `4fc7029`, which lacks the whole credit, they quoted 3.3 MiB, over the test's bound, and the disks were filled to the last byte. The test passed 16 times of 16, half of them on two cores.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
