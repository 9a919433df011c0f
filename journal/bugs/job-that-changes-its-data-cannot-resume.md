# A job that changes what its tasks read through `data` cannot be finished by `job resume`

**Showed.** `setup` rewrites `/ref`, and maps read that through `data`. Unbroken, they all see the old one. Resumed, the job fails and names `/ref`.

**Cause.** It is what [a fix](resumed-data-shows-own-writes.md) left of a wrong answer. Resuming must take a new snapshot, so that mended files are seen, and that holds the job's own changes too.

**Fix.** None was built. `data` would have to show the present less the job's own changes, which no snapshot is. What a task overwrites in place is not kept at all, so the first snapshot would have to be pinned for the seven days, with everybody's deleted data, and laid over the new one name by name. That is another design.

**Test.** `bugs/open/job-that-changes-its-data-cannot-resume` exits 1.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** The author of that fix.

## The fix

The failed job keeps its snapshot, and `data` reads there the rows that the job wrote. A job that changes an unfinished task's stdin is still refused, and that is now a limit. See [rows-that-tasks-read](../rows-that-tasks-read.md). The test is now in `jobs/resumed_data.rs`.
