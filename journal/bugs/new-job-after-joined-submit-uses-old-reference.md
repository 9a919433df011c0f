# A new job after a joined `submit` used an old reference

**Showed.** `job submit align && job run call` was given while an `align` that had read the old reference ran, and `call` was new. It exited 0.

**Cause.** `run` [checks the chain](joined-chain-answers-with-old-reference.md) only if it has joined, and `submit` checks no reads.

**Fix.** Open. Checking after every `run` would also fail sound chains whose later jobs change what earlier ones have read, unless it left those changes out. That has not been tried.

**Test.** `bugs/open/new-job-after-joined-submit-uses-old-reference` is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of recent fixes.

## The fix

Joining a running job marks it. A job that comes after a marked one compares its reads before it starts. See [rows-that-tasks-read](../rows-that-tasks-read.md). The test is now in `jobs/staleness.rs`.
