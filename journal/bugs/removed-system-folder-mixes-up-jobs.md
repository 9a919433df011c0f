# After an administrator removed `/.pactfs`, a job published another's output

**Showed.** With a job running and its worker stopped for a second, an administrator ran `pactfs rm -r /.pactfs` and submitted another job. That published what the first job's tasks had printed, and exited 0.
With no pause the new job was right, but the first had vanished and left its pinned snapshot for good.

**Cause.** The lease went too, so the scheduler founded the job system again at term 1, and the new job got the old one's id. Removing single names could also take parts from an output before it was published.

**Fix.** Nobody can remove or move `/.pactfs`, `/.pactfs/jobs` or the three folders in that. An administrator's own client can remove or move nothing below them either, since a mount removes a tree a name at a time.
It can still rename within a running job's own folder, which is how it cancels with no scheduler. What failed jobs have kept in `/.pactfs/removed` can be removed as before.

**Test.** `an_administrator_can_neither_remove_nor_move_what_jobs_rest_on` failed without the fix. In the script that showed the bug, the removal is now refused.

**Cost.** The records of ended jobs go only when their time is up. An administrator who sets out to can still overwrite a file there, or change its mode.

**Attempt to break it.** An independent review tried `rm`, `mv` and `cp` of and onto those folders, through links, a mount, `pactfs run` and `batch`. All were refused, and kept files could still be brought back and cleared.
It did not try Python. It found [two ways to stop jobs for good](lost-or-crowded-lease-stops-jobs-for-good.md).

**Found by.** An independent attempt to break [an earlier fix](clearing-kept-files-stops-jobs.md).
