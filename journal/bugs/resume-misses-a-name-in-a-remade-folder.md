# Resuming missed a new name in a folder that the job had made again

**Showed.** A map listed `/inbox`, and cleared it by `rm -r` and `mkdir`. Somebody added a sample, and `job resume` published without it.

**Cause.** Resuming counts the names in a folder of the job's only if a task had found that folder missing.

**Fix.** They count too if the folder, new or moved there, has taken the place of something that a task had looked into.
The test that an earlier try had broken has a job that copies a folder and puts the copy in its place. That is now refused sooner, so the test accepts the listing, and demands the same later failure.

**Test.** `resuming_is_refused_for_a_new_name_in_a_folder_that_a_task_listed_and_made_again` and `a_job_is_not_resumed_if_others_have_added_to_a_folder_that_it_read_and_made_again`.

**Cost.** Adding a name to such a folder needs `--accept`.

**Found by.** An independent test of jobs and batch scripts.
