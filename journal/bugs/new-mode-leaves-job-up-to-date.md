# A job stayed up to date when a file that it had archived got another mode

**Showed.** A task that runs `tar`, `cp -p` or `[ -x FILE ]` gives another result after a `chmod`, and `job run` exited 0. The manual called that no change.

**Cause.** Tasks record names and versions of bytes only.

**Fix.** A job that publishes records the mode, owner, group and extended attributes of each file that its tasks saw, and each folder that they listed. The first three are compared with its snapshot too. Resuming ignores them, since a `chmod` is often what mends a job.

**Test.** `a_new_mode_outdates_a_job_whose_tasks_saw_that_file`.

**Cost.** Four more lookups for each such path at publication, and two when the job is compared. `chmod -R` of a reference outdates the jobs that read it.

**Found by.** An independent review.
