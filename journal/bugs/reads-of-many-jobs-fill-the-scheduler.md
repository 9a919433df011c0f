# The reads of one user's jobs added up in the scheduler as they ended

**Showed.** A user gave each of 80 jobs a copy of one file of 30 MB as its task's record of reads. They ended together, and the scheduler grew by 1,747 MiB. She may have 1,000 jobs.

**Cause.** What a job's records may take was bounded for each job, but not for a user. By reading, the same held for the samples that sealing reads. And a name in a listing counted only for its encoding, which can be a twentieth of what it takes in memory.

**Fix.** Settling a job's reads and sealing it each take one of their user's four turns, as planning does. A name counts for at least 32 bytes.

**Test.** `the_reads_of_many_jobs_that_end_together_do_not_add_up_in_the_scheduler` and `names_that_are_encoded_in_a_few_bytes_still_fill_what_may_be_kept` each failed without its fix. Sealing's turn has no test of its own.

**Cost.** A job can wait to be sealed or published while four others of its user are being planned, sealed or settled, and the other way about. A job whose tasks' listings differ from its pin by over two million names in all now has no record of its reads.

**Attempt to break it.** An independent review read every place that takes a turn. No holder takes a second, waits for room, or waits for a job that needs one, so it found no deadlock.
It ran 16 jobs of one user at once, each with reduces and `data`, and all published the right lines. It did not resume any, or fail a scheduler.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
