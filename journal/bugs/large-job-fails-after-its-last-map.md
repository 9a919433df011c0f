# A very large job failed for good after its last map

**Showed.** A job of 999,997 maps and 2 reduces ran all its maps, and then failed: its transaction had "read more than 1048576 names and ranges".

**Cause.** The transaction that seals the map stage read every map's record, at two or more rows each.

**Fix.** It reads only the listing of their folder, which is one row, and conflicts with any map that commits. The records are never rewritten, and are read outside it.

**Test.** `the_transaction_that_seals_a_job_reads_no_maps_record` failed without the fix. So did a job whose folder of records had been filled with 530,000 files, which now publishes.
The job of 999,997 maps takes half an hour, and was not run again.

**Cost.** One more request for each job with a reduce stage.

**Attempt to break it.** An independent tester ran 1,107 jobs of 60 maps and 2 reduces, with and without committing maps, through 29 kills and pauses of schedulers, workers, namenodes and arbiters, and cancelled 86 more. Each output had every map once, and matched the attempt that had committed. The reproduction with 355,000 committing maps now published the right output, in 9 minutes.

**Found by.** An independent tester of every promise.
