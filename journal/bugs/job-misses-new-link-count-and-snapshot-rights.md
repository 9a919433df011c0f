# A job stays up to date after a new hard link, or a new mode of what it read in a snapshot (open)

**Showed.** A task printed a file's count of links, and somebody linked that file. Another was refused a file with `--at`, and its owner then opened it up. Both jobs stayed up to date, though a fresh run printed something else.

**Cause.** The record has no counts of links or copies. Of a named snapshot it has only the position, though today's modes decide who may read there.

**Why it is open.** No fix has been tried. Every lookup on a mount is told the count, so counting it would outdate all jobs that read a reference whenever one links it. A read in a snapshot would have to record the present modes on which it rested.

**Test.** `bugs/open/job-misses-new-link-count-and-snapshot-rights`.

**Found by.** An independent test of jobs and batch scripts.
