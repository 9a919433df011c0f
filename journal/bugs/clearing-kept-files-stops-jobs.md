# An administrator who cleared out what failed jobs had kept stopped other jobs

**Showed.** An administrator ran `pactfs rm -r /.pactfs/removed/alice`. Resuming her failed job then failed at its task's commit, with a refusal by the mode of `/.pactfs/removed`.

**Cause.** Only a submission makes the user's folder. A task has that user's rights, and cannot. A running job would have failed likewise.

**Fix.** Neither that folder nor the one above it can be moved or removed. The refusal says to remove each job's folder instead.

**Test.** `an_administrator_who_clears_out_what_is_kept_does_not_stop_jobs` failed without the fix, but it first asks for a message that was new too. The steps above are what showed this bug.

**Cost.** Each user who has ever submitted a job keeps one empty folder.

**Attempt to break it.** An independent review tried as an administrator to remove or move the folder with a final slash and through a link, and to rename another onto it. All were refused. Another user
could neither list it nor make one for a third, and its owner could not open it or give it away. An administrator can still remove or move all of `/.pactfs`, which takes every job along with what is kept;
new jobs then ran. [That proved harmful](removed-system-folder-mixes-up-jobs.md), and is now refused.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
