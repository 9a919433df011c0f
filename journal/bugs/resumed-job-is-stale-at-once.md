# A resumed job can be called stale as soon as it has published

**Showed.** `setup` changes a file's mode, and the user mends that file and resumes. Or the user swaps a folder that finished tasks read in, and accepts each difference. The job publishes, and is stale.

**Cause.** Resuming compares by path, and only what tasks looked at. The fold compares by inode, and also counts what they only passed.

**Fix.** Open. The error is on the safe side. Resuming could move every row that it has compared on to the new snapshot, as `--accept` does for one.

**Test.** `bugs/open/resumed-job-is-stale-at-once`.

**Found by.** An independent review; see [jobs](../reviews/jobs.md).
