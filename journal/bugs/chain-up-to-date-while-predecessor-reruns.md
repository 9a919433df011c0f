# A job was called up to date while the job before it ran again, or had failed

**Showed.** The first job of a pipeline was submitted with `--again`. The second said that nothing ran, and exited 0 with yesterday's result.

**Cause.** Joining looked at files alone, and the first job had not yet replaced any.

**Fix.** A name's record keeps the ids of the jobs that its `after` meant. If one of those names has passed to another job, joining and resuming are
refused.

**Test.** `a_job_is_not_joined_once_the_job_before_it_has_been_submitted_again`. It failed without the fix, and the reproduction now exits 0.

**Cost.** The format of the scheduler's records has changed.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
