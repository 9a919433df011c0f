# A snapshot keeps the bytes of a file that was removed just before (open)

**Showed.** `a_job_over_other_files_does_not_stop_shedding` failed once. When each of 16 snapshots followed a removal, one or two kept the removed file's blocks. Release 0.7.0 has it too.

**Cause.** A removal deletes only the name, and the file's extents follow up to 0.1 s later. A snapshot that falls in between keeps them, though it cannot show the file. In the test that was the newest snapshot, so shedding the older one could free nothing.

**Fix.** Before a scheduled snapshot, the coordinator does up to 64 rounds of that deferred work, each of about 1,000 rows.

**What is left.** A snapshot that somebody makes, or one that is made while a larger tree is being taken apart, can still keep removed files until it is deleted. `pactfs df` counts them as pinned.

**Test.** `one_keeps_no_bytes_of_a_file_that_was_removed_just_before` fails without the fix. The tests of shedding are unchanged.

**Still open.** Of 16 snapshots that were each made by hand after a removal, 14 kept the file's bytes. [A script](../../bugs/open/snapshot-keeps-a-file-removed-just-before) shows it.

**Found by.** An independent review of the shuffle.
