# Three seconds of full datanodes failed a sound job

**Showed.** In `verify/faults/outside/record --seconds 420 --seed 9202` a task "found no room 9 times" in 2.9 s, where over four minutes are
promised. 16 of the job's 26 attempts were duplicates.

**Cause.** Duplicates ignored the wait between attempts, so while one attempt was asleep a new duplicate replaced each that ended.
Each counted toward the limit of 9, or that of 100 interruptions. And the end of any attempt replaced the wait that another had set.

**Fix.** No duplicate starts before its task is due, and an ending never shortens the wait. A duplicate's setback lengthens the
wait, but does not count toward those two limits, since it ran beside another attempt.

**Test.** The two in `crates/jobs/scheduler/src/tests/backoff.rs`. Both failed without the fix. The recorded run, which met the bug
by chance, was not repeated.

**Cost.** If the datanodes stay full, a task that had duplicates takes longer to fail: up to about 40 minutes, not four. [That has since been fixed](duplicates-put-off-failure-on-full-datanodes.md).

**Attempt to break it.** An independent review read it, and found that [a chain of duplicates never ended](chain-of-duplicates-never-ends.md). It ran no job on real processes.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
