# A job that removed a folder of its own hard links was stale after every run

**Showed.** A task linked a reference into a new folder, and removed that with `pactfs rm -r`. Nobody else did anything. 0.6.0 was right.

**Cause.** [The count of links](job-misses-new-link-count-and-snapshot-rights.md) takes away the names in removed trees, and finds only those that had a name outside the job's folder before their task began.

**Fix.** A task records that it has removed any other tree. Its job may then have taken more links than can be counted, and only a surplus is a change.
Walking such a tree at the commit was rejected, since removing a tree would then take time for each name.

**Test.** `a_job_is_not_outdated_by_tidying_its_own_links_or_by_its_own_mode_on_what_it_read_in_a_snapshot`, and `links_that_go_with_a_tree_of_the_jobs_own_are_no_change`.

**Cost.** Such a job [misses](job-misses-links-and-copies-that-are-set-back.md) a link that another removes while it runs, and as many that others add as went with its tree, as every job did in 0.6.0.

**Found by.** An independent test of the fixes to jobs and batch scripts.
