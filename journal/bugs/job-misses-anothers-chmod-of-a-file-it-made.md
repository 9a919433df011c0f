# A job stays up to date though a task saw another's mode on a file that the job made (open)

**Showed.** A job's setup made a file. Somebody changed its mode, which the reduce read. The job was up to date, and `--again` gave other output.

**Cause.** `add_attributes` passes over inodes that are not in the job's snapshot.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/job-misses-anothers-chmod-of-a-file-it-made).

**Found by.** An independent test of the fixes to jobs.
