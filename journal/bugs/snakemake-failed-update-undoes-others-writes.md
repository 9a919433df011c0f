# A failed Snakemake job undid others' writes

**Showed.** A rule failed because somebody was appending to its `update` output. The file was then put back to an earlier state. An ordinary output that somebody else had written was removed.

**Cause.** After a failure Snakemake restores an `update` output from a backup, which the executor made from the live file, and removes the other outputs.

**Fix.** The executor replaces Snakemake's handling of a failed job, for its own jobs only. It leaves the outputs and their records as they were, and takes back only the marks that the job was running. Forcing `--keep-incomplete` would have recorded the old outputs as the new rule's work.

**Cost.** The old output of a failed job is no longer removed. The plugin depends on more of Snakemake's internals.

**Test.** `test_a_job_that_clashes_on_its_output_leaves_that_file_alone` and `test_the_old_output_of_a_failed_job_stays_and_is_still_out_of_date`.

**Found by.** An independent test of the clients.
