# A job stayed up to date though a task saw another's mode on a file that the job made

**Showed.** A job's setup made a file. Somebody changed its mode, which the reduce read. The job was up to date, and `--again` gave other output.

**Cause.** `add_attributes` passes over inodes that are not in the job's snapshot.

**Fix.** From format 7 a task records the attributes that it leaves on what it makes, and [the one rule](job-that-restores-a-mode-misses-anothers-change.md) starts from those.

**Test.** The same as for that rule.

**Cost.** About 25 bytes in a task's record for each file or folder that it makes outside its job's folder.

**Found by.** An independent test of the fixes to jobs.
