# A job is called stale if a parent that it makes is merged with a folder that it has only listed

**Showed.** One task lists `d`, which holds `s`. A second moves `d` to `f`, while a third makes `f/s/new` with its missing parents. The job is called stale.

**Cause.** The record knows `d` only by the sum of its names, so it takes `s` for a name that the job has added.

**Fix.** Open. The error is on the safe side. It is [a fixed bug](merged-parent-makes-job-stale.md) come back: the replay asked the job's snapshot, and the fold does not.

**Test.** A test that is expected to panic, in `job-api/src/reads/tests.rs`.

**Found by.** An independent review; see [jobs](../reviews/jobs.md).
