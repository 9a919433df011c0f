# A job stayed up to date after a new hard link, or a new mode of what it read in a snapshot

**Showed.** A task printed a file's count of links, and somebody linked that file. Another was refused a file with `--at`, and its owner then opened it up. Both jobs stayed up to date, though a fresh run printed something else.

**Cause.** The record has no counts of links or copies. Of a named snapshot it has only the position, though today's modes decide who may read there.

**Fix.** From format 7 a job's record has the links, copies and coding of all that its tasks found, as publication leaves them. Tasks link one file side by side, so counts have no order, but they add up:
the count in the job's snapshot, with what its tasks added and took away and less the names in the trees that they removed, must be the count at its end. The links of a chain's later jobs are no change.

A worker probes the rights to each path before a task first uses it in a named snapshot, and the same probe is repeated to judge the job.

**Test.** `a_new_link_or_count_of_copies_outdates_a_job_but_its_own_links_do_not`, `a_job_is_stale_once_its_tasks_would_be_let_into_a_snapshot_or_kept_out`, and the random chains of `reads/tests/attributes.rs`.

**Cost.** Linking a reference, or removing such a link, outdates the jobs that read it.
A job that has read a file with several names lists its old output, and the trees that it removed, when it ends. A task makes one more request for each path that it reads with `--at`.

**Found by.** An independent test of jobs and batch scripts.

The model of `sim --reads` demanded "up to date" after another's link, in seeds 161 and 259. It now counts that as a change to the file.
