# A job published links that led nowhere

**Showed.** `ln -s $PACTFS_OUT/a latest`, named in `outputs`, was published as a link into the job's folder, which was gone. So was one made by `pactfs ln -s`, and a link to `$PACTFS_MOUNT/x` that was made
in `$PACTFS_OUT` through the mount. Each job exited 0.

**Cause.** Only links in `outputs` were checked, and only for leading into the worker's folder.

**Fix.** A task's commit is refused if it leaves a link in a job's folder whose target is spelt as a path in its own job's folder or its worker's, however the link was made.

**Test.** `no_link_is_published_that_leads_to_where_the_output_was_or_into_a_worker` failed without the fix.

**Cost.** It shares [the new operation](replacing-destroys-what-tasks-put-there.md). Such a link is refused even if a later task would have removed it. One that a task leaves outside `$PACTFS_OUT` is not checked.

**Attempt to break it.** An independent review made relative links and links to lasting paths, through `outputs`, a mount and `pactfs ln -s`, one of them into a folder called as the worker's `--data` is. None was refused.

**Found by.** Not recorded. It was met while other bugs were being fixed.
