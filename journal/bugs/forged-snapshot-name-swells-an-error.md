# A forged record could put megabytes into a job's error

**Showed.** A task's record said that it had read a snapshot with a name of 1 MiB, and the reason for not resuming the job quoted all of it. A filed record may have 32 MiB, and a job's error goes into the answers that list it. An independent review found it. It was not tried on a cluster.

**Cause.** Paths are checked as a record is decoded, but a snapshot's name is any text.

**Fix.** At most 200 characters are quoted.

**Test.** `a_huge_name_of_a_snapshot_is_not_quoted_whole`, in `crates/jobs/job-api/src/reads/tests.rs`. It failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent review only read it, and ran its test and the seeded one of forged records three times. Neither depends on time.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
