# An interrupted Snakemake left a job that committed

**Showed.** After Ctrl-C the job that was being submitted ran on, and replaced its output. Nothing marked that as incomplete. A submission that only seemed to fail did the same.

**Cause.** A job was recorded, and its outputs marked, only once `job submit` had returned.

**Fix.** Both come first. `job submit` runs outside the terminal's process group and is waited for, so the cancel comes after it. A failed submission is cancelled like any job.
The marks are taken back only when the job is known to have committed nothing.

**Cost.** During an outage Ctrl-C waits for that submission.

**Test.** `test_an_interrupt_cancels_the_job_that_is_being_submitted` and the two after it, which failed before.

**Found by.** An independent test of the Snakemake plugin.
