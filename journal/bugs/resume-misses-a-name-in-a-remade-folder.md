# Resuming missed a new name in a folder that the job had made again

**Showed.** A map listed `/inbox`, and cleared it by `rm -r` and `mkdir`. Somebody added a sample, and `job resume` published without it.

**Cause.** Resuming counted the names in a folder of the job's only if a task had found that folder missing.

**Fix.** It does so too if the folder takes the place of one that a task had listed.

**Test.** `a_new_name_in_a_folder_that_the_job_listed_and_made_again_bars_resuming`.

**Cost.** Such a resume needs `--accept`.

**Found by.** An independent test of jobs and batch scripts.
