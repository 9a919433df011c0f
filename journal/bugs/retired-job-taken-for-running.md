# A job that was retired while its name was being looked up was joined as if it still ran

**Showed.** `a_published_job_is_joined_only_while_its_input_and_output_are_unchanged` failed now and then, with exit 0 for a stale job. `--again`
could likewise run nothing.

**Cause.** `settled` read the name's record, which said that the job had not ended, and then looked for the mark of publication. If the job was
retired between the two, the mark had gone with its folder, and that was taken for a job that had not published.

**Fix.** It also requires that the folder is still there, and otherwise reads the record again.

**Test.** `a_job_that_is_retired_while_its_name_is_looked_up_is_not_taken_to_be_running` holds the scheduler between the two reads. It failed without
the fix. The older test now also waits for its previous job to be retired before it arms the waypoint, and for the waypoint to be reached.

**Cost.** One more read for each submission that meets a running job.

**Attempt to break it.** An independent review only read the fix, and ran its test.

**Found by.** The project's own tests.
