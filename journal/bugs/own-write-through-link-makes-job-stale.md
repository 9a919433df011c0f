# A job was called stale for its own write, if it made that through a link

**Showed.** A task read a file, and rewrote it through a symbolic link to its folder, or through a hard link. `job run` then said that the file had
changed, and asked for `--again`.

**Cause.** A job's own writes were known by the text of their paths.

**Fix.** A file that is still the one that a task saw, and that one of the job's transactions [changed last](rewritten-file-changed-in-same-batch.md),
is the job's own by every name. For names that are made and removed, the worker resolves each path that a task used, and records the links on the way
as looks of their own. The scheduler resolves the output's path.

**Test.** `a_job_that_reads_and_writes_through_links_is_stale_only_for_what_others_do` tries thirteen routes, and failed at the first without the fix.
`a_job_may_list_the_folder_that_it_publishes_in_by_another_name` failed too. The script now exits 0.

**Cost.** An attempt that has used its transaction asks about each name on its paths once more before it commits, 256 to a request. A message names
the real path, which may not be the one that the task used.

**Attempt to break it.** [An independent review](../reviews/staleness-fixes.md) ran random jobs over hard and symbolic links, and found [three more
routes](own-link-makes-job-stale.md). Thirty tasks that wrote through a link, in folders that another client kept changing, had no conflict.

**Found by.** An independent review; see [second-fixes-jobs](../reviews/second-fixes-jobs.md).
