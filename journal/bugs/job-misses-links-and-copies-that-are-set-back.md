# A job misses links and copies that change only while it runs

**Showed.** A map printed the count of links or copies that another had set, that was set back before the job ended, and the job was up to date.
It is so too if the change lasts but the job made the file, and if another removes a link while the job removes that file, or [a tree of its own](job-that-tidies-its-hard-links-is-always-stale.md).
A job that removes such a tree can also miss a link that another adds for good.

**Cause.** Counts are compared only at the job's start and end, and a file that the job made has no start.

**Fix.** None has been tried. Each task would have to record the counts that it found, as it does modes. Tasks link one file side by side, so those of links have no order.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). A change that is set back leaves a newer one.

**Test.** `a_change_that_is_set_back_while_a_job_runs_outdates_it`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
