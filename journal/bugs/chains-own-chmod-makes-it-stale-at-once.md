# A chain's own `chmod` made it stale at once

**Showed.** The last job set the mode of a folder that the first had only passed through. `job run` then exited 1.

**Cause.** It came with [counting folders' modes](new-mode-leaves-job-up-to-date.md). Nothing said who had changed one.

**Fix.** [Tasks now record](attributes-changed-during-a-job-are-missed.md) the attributes that they find and leave, and a job's record keeps its own changes. An earlier job of a chain excuses a folder if those of the later jobs lead from what it saw to what is there now. A file is not excused, as its bytes would not be.

**Test.** `a_chain_is_not_outdated_by_the_mode_that_its_own_later_job_gives_a_folder`.

**Cost.** A field in the record of reads, from format 6.

**Found by.** An independent test of jobs.
