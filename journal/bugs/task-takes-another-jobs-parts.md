# A job published without a part that another job's task had removed

**Showed.** A task of an administrator's job removed `work/out/part-00000` of a running job. That job published its other part alone, and exited 0.

**Cause.** [The guard](lost-or-crowded-lease-stops-jobs-for-good.md) lets tasks change what is in a `work`, and does not know whose.

**Fix.** The check in a task's commit knows. It refuses any name that is made, removed or written in `/.pactfs/jobs` outside the job's own `work`, whoever submitted it.

**Test.** `a_task_may_change_nothing_of_another_jobs` and `an_administrators_task_cannot_take_a_part_from_another_job` failed without the fix. In the script that showed the bug, the job now publishes both parts.

**Cost.** Each task's commit looks up the folders above the names that it has changed. A job's `work` is still its submitter's, whose own client may change it as its tasks may.

**Attempt to break it.** An independent review ran tasks that run and cancel another job, on real processes. With `PACTFS_TXN` unset both work, and with it the command itself refuses a submission. Listing the jobs' folders works too, and so does copying another's part and changing the copy.
Truncating that part was refused, also by a hard link that the same task had made. [Its mode, and a link that an earlier task made](task-changes-another-jobs-part.md), got past the check.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
