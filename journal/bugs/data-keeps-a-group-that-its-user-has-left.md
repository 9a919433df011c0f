# `data` kept the rights of a group that its user had left

**Showed.** A user was taken out of a group while her job ran. Tasks that started afterwards still listed that group's folder and read its small files through `data`. A large file gave `EIO` in place of `EACCES`, which failed the job. It was never released.

**Cause.** A worker keeps one cache of names for each job, with no lease, since the job's snapshot never changes. But the cache also holds what the user may read, and her groups can change.

**Fix.** The cache asks for its user's groups at each task's first use of it, and again at any use 3 s later. It starts afresh if they differ. Each listing names the groups that it expects, so a group that is joined and left between two questions leaves nothing behind.

**Test.** `a_task_that_starts_after_its_user_has_left_a_group_gets_nothing_of_that_groups_from_data` and `a_task_that_runs_on_soon_loses_that_groups_rights_too`. Both failed without the fix.

**Cost.** One request for each task that uses `data`, and one every 3 s for each job that is using it on a worker.

**Found by.** An independent review; see [leases-0.8.0](../reviews/leases-0.8.0.md).
