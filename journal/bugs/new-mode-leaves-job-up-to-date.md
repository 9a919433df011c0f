# A job stayed up to date when a file that it had archived got another mode

**Showed.** A task that runs `tar`, `cp -p` or `[ -x FILE ]` gives another result after a `chmod`, and `job run` exited 0. The manual called that no change.

**Cause.** Tasks record names and versions of bytes only.

**Fix.** A job that ends records the mode, owner, group and extended attributes of each file and folder that its tasks found. They are compared with its snapshot too. A change does not bar resuming, since a `chmod` is often what mends a job, but that job is then stale.

The first fix left out folders that were not listed, and changes of extended attributes while the job ran or of anything while it had failed. An independent test found each.

**Test.** `a_new_mode_outdates_a_job_whose_tasks_saw_that_file`.

**Cost.** Four more lookups for each such path at publication, and two when the job is compared. `chmod -R` of a reference outdates the jobs that read it.

**Found by.** An independent review.
