# `why` named a job whose bytes another job had replaced

**Showed.** Two jobs in turn wrote the whole of one file outside their outputs. `why` gave the first one's command, with a note that something had written since.

**Fix.** It looks first for the job that wrote last, and only then for the one that made the file.

**Test.** `a_file_leads_to_its_task_while_the_job_runs_and_after_it_has_been_moved`.

**Found by.** [An independent tester](../reviews/batch-scripts.md) of batch scripts.
