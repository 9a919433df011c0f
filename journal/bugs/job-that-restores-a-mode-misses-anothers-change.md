# A job that sets a mode back stays up to date though a task saw another's (open)

**Showed.** A job's setup changed a mode from 644 to 755. Somebody set 700, which the reduce read before it set 644 again. The job was up to date, and `--again` gave other output.

**Cause.** `are_mixed` allows one mode that is not the job's own, even if the mode that it began with is one of its own too.

**Fix.** None has been tried. Any mode that is neither the job's own nor the first should count.

**Test.** [A script](../../bugs/open/job-that-restores-a-mode-misses-anothers-change).

**Found by.** An independent test of the fixes to jobs.
