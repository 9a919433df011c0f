# After `job resume`, `data` shows the times and counts of links that the job's writes have left

**Showed.** Each map added a file to its sample's folder, and the reduce listed the folders that `data` showed as older than a stamp. Resumed, it left out the finished samples, and exited 0. A file's count of links after `ln` is shown likewise.

**Cause.** It is what is left of [a wider bug](resumed-data-shows-own-writes.md). Those attributes change as a side effect, and no record says whether a task wanted them.

**Fix.** None was built. A kernel asks for a folder's attributes whenever it walks through, so a refusal would fail every resumed job that reads in a folder to which it has added a name. One like that [had to be undone](fault-runs-samples-cannot-resume.md). The earlier times are not kept, so they cannot be shown without a change of format.

**Test.** `bugs/open/resumed-data-shows-own-folder-times` exits 1.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the fix before it.

## The fix

`data` takes the times and the count of links of what the job has touched from the snapshot before that. See [rows-that-tasks-read](../rows-that-tasks-read.md). The test is now in `jobs/resumed_data.rs`.
