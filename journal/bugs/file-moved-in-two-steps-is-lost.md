# A failed job lost a file that a task had moved by way of its working folder

**Showed.** A task moved a file from the mount to its working folder, and from there into `$PACTFS_OUT`. A reduce failed, and the file was nowhere. So was one that
was moved into `outputs` and then touched, and one that was empty. `e9bd3a6` loses the first too.

**Cause.** Between two filesystems `mv` copies and removes. The removal commits with the task, and the copy goes with the job.
[The check](move-to-working-folder-loses-file.md) knew a moved file only by its size and time, and looked only in `outputs`.

**Fix.** Nothing tries to recognise a move any more. A transaction notes each inode from which it takes a name, and a task's commit gives each older one
a name in `/.pactfs/removed/USER/NAME.ID`. Only the retirement of a published job removes that folder, so no way of ending otherwise has anything to
do but say where it is. The files are not put back, since a finished task's changes are promised to stay. Bytes that a task overwrites or truncates in
place are not kept: no program moves a file so, and keeping them would take a copy of each file's extents, which a commit has no room for.

**Test.** `a_job_that_fails_keeps_what_its_task_moved_by_any_route` tries fourteen routes, and two more tests in `jobs/removals.rs` cover a file that is newer than the
job, cancelling, `--again` and resuming. All failed without the fix. `namespace/keeping.rs` covers clashes of names, concurrent tasks and snapshots. The
reproduction asked for the file in its old folder, and so still exited 1. Made to search for the bytes in `/` and `/.pactfs/removed`, it exits 0, and 1 on `4b73d99`.

**Cost.** One more operation in the protocol. Space that tasks free comes back only when their job publishes, or when its user removes what was kept.
Each name that a task removes adds a row to its commit, so one task can remove 120,000 files one by one but not 160,000, where `4b73d99` managed 240,000; a tree
still takes one. Moving a kept folder back lists all folders in it.

**Attempt to break it.** [An independent review](../reviews/jobs-fixes.md#keeping-what-tasks-remove) lost no file and read none that was closed. It found that [a later job hid what was kept](later-job-hides-kept-files.md), and that
[clearing it out stopped jobs](clearing-kept-files-stops-jobs.md). Both are fixed. Earlier, its author had tried, on real processes, a tree of 140,000 files, 100,000 files removed one by one, a path of 4,000 bytes,
another user's private file, a coordinator that was killed between the removal and the commit, and a cancellation with no scheduler. Each was kept, and the private file stayed closed. But a job that had read a
kept file stayed up to date when that changed, since looks into `/.pactfs` were not recorded. Now those below `removed` are, and a test that failed before shows it.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md) and [second-fixes-jobs](../reviews/second-fixes-jobs.md).
