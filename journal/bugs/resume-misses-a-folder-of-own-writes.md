# A job resumes though a folder in which it read its own file has moved

**Showed.** A task made `/b/a` by appending, and read it back. Somebody then moved `/b`. `job resume` went ahead, where the simulator's model demands a refusal, since the task looked through that folder. 0.7.0 does the same.
The task saw only its own bytes, and those are in the moved folder.

**Cause.** The second walk skips the folders that the first has passed. They are marked as looked at through the last name of the path, but a name that the transaction has written itself records no look.

**Fix.** A walk that looks skips only the folders that another such walk has passed.

**Test.** `a_folder_in_which_a_task_has_read_only_its_own_file_must_stay`, in `job-api`. It was found by `scripts/simulate 20272067 --reads` at `c97f5c96`, one of 174 new seeds of that mode.

**Found by.** The simulator.
