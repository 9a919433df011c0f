# A job that set a mode back stayed up to date though a task saw another's

**Showed.** A job's setup changed a mode from 644 to 755. Somebody set 700, which the reduce read before it set 644 again. The job was up to date, and `--again` gave other output.

**Cause.** `are_mixed` allows one mode that is not the job's own, even if the mode that it began with is one of its own too.

**Fix.** Attributes now follow the rule of names: only the job's own writes move a value on. Its snapshot and its commits give each inode one value at each position, and a task must have found
the one that held between its own snapshot and its commit. `reads/attribute_log.rs` has that rule, and replaces both older ones. From format 7 a task records its snapshot.
Counting every mode that is neither the job's own nor the first would not have done, since others may set the first again.

**Test.** `no_write_of_the_jobs_own_hides_the_attributes_that_a_task_saw`, `a_job_is_stale_if_a_task_saw_anothers_mode_on_a_file_that_it_made_or_set_back`, and the random chains of
`reads/tests/attributes.rs`, which are compared with fresh runs.

**Cost.** Four more bytes of the scheduler's memory for each file that each task looked at, while a job ends.

**Found by.** An independent test of the fixes to jobs.
