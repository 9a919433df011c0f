# A file that a task had missed did not count, if the job then made its folder

**Showed.** A task looked for `/project/exclude.txt` before `/project` existed. Publication made that folder, somebody added the file, and the job stayed up to date. It was the same if a task made the folder, moved one there or linked to one, and for a glob.

**Cause.** A walk stops at the first missing name, so only that is recorded, and the job's own write to it is no change. [That had been given up](../rows-that-tasks-read.md) to spare some reruns.

**Fix.** If the job or its publication puts a folder or a link at a name that a task had looked up or listed, all behind that name counts as read. `reads/exploring.rs` walks it when the job ends. The record keeps its format.

The first try asked each folder for its last change by others, as files are asked. Folders do not keep that, since their rows are written without being read, and 100 of 2,000 undisturbed jobs were stale. So a folder is compared with the job's snapshot.
Resuming counts only the names in folders that the job made, so that a failed task's file can still be mended.

**Test.** `a_name_that_a_task_missed_counts_in_a_folder_that_publication_makes` and `a_name_behind_a_missing_one_counts_once_the_job_has_made_a_way_to_it`. The random jobs of `reads/tests.rs` no longer excuse such a file, and the model of `sim --reads` demands the rule.

**Cost.** A job that tests for a shared folder and then makes it, as `os.makedirs` does for parents, is stale once others write there, and resuming it needs `--accept`. [Nothing tells that from a missed file](test-for-folder-counts-as-listing.md). Such a tree is listed twice when the job ends, and counts towards the size of its record. Records that older releases made stay as they are.

**Found by.** An independent test of jobs.
