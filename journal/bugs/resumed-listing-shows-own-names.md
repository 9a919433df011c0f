# After `job resume`, a listing through `data` shows names that the job has added

**Showed.** `setup` makes a folder, and each map counts the names beside it through `data`. The resumed map counts one more than the others, and the job publishes that.

**Cause.** It is what is left of [a wider bug](resumed-data-shows-own-writes.md). A resumed job's snapshot holds its own commits.

**Fix.** Failing such a job was tried, and [undone](fault-runs-samples-cannot-resume.md): a job that lists the folder in which it keeps its logs could then never be resumed. What has not been tried is to have each worker work out those names from the finished tasks' records, and hide them.

**Test.** `bugs/open/resumed-listing-shows-own-names` exits 1.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of jobs, as part of the wider bug.

## The fix

A listing through `data` has each name that the job wrote as the earlier snapshot had it. See [rows-that-tasks-read](../rows-that-tasks-read.md). The test is now in `jobs/resumed_data.rs`.
