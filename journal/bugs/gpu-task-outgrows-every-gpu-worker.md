# A task with a GPU was given more memory than any worker with a GPU had

**Showed.** After it had run out of memory once, its job never ended.

**Cause.** The doubled allowance was capped by the largest worker, even one that lacked its resources, was drained, or was not among those that the task was confined to.

**Fix.** The cap is the largest worker that [fits](gpu-task-is-never-retried.md) and that the task may use.

**Test.** `a_task_is_given_no_more_memory_than_a_worker_with_its_resources_has`.

**Cost.** While the only large worker is drained, a task that needs it uses up its attempts on smaller ones.

**Found by.** An independent test of jobs.
