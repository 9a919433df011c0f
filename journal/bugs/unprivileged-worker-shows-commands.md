# A worker that may not mount let tasks see other users' commands

**Showed.** With `CAP_SYS_ADMIN` taken from the worker, one user's task printed a word of another's command.

**Cause.** [Hiding processes](task-sees-others-commands.md) takes a mount. Without one the worker only warned.

**Fix.** Such workers run one account's tasks at a time, by a lock that all of them on a machine share. It is held until a task's last process has gone. An attempt
that cannot have it goes back to the scheduler, as for want of a slot, and its account is next. Keeping the command out of `bash`'s arguments would not do, since
each program that it starts shows its own.

**Test.** `workers_that_cannot_hide_processes_run_one_users_tasks_at_a_time`, in `crates/app/cli/tests/program/jobs/accounts.rs`. It failed without the fix. The reproduction
needs both users' tasks to run at once, so it then exited 2, with the second one still waiting. The test has the same two tasks, and ends the first once the second has run or is waiting.

**Cost.** On such a machine a user waits for another's running tasks, however long they take, and slots stay idle meanwhile. The scheduler does not know why, and offers the
task again about twice a second. The tasks of a worker that may mount take no turns, and can be seen from one that may not, if both are in one namespace of processes.

**Attempt to break it.** An independent review ran three users' jobs of 33 tasks at once on two such workers. All ended within a second of each other, and no task saw another account's process.
It showed and closed [the gap with workers that may mount](mixed-workers-show-commands.md).

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md) and [security-fixes](../reviews/security-fixes.md).
