# A worker's shuffle takes memory that no task has reserved (open)

**Showed.** A reduce had reserved all of a worker's 2,048 MiB, while the worker held 356 MiB of maps' output beside it.

**Cause.** Sorts, runs and pushes each get an eighth of `--memory`, which the scheduler also gives to tasks in full.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/shuffle-memory-is-unreserved), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
