# A job was called up to date though somebody had overwritten a file that it had read and rewritten

**Showed.** `setup` read a table and rewrote it. Somebody else overwrote it while the maps ran, and `job run` afterwards said that nothing had
changed.

**Cause.** What a job had written was taken as it was at the job's end, whoever had changed it last.

**Fix.** A new file with a note, as a task's record is, now shows the batch that made it. The scheduler takes a file as the job's own only if its
version is that of the last task to write there, or if it is unchanged since and a task made it or had seen it elsewhere. A missing name is the job's
own only if a task removed it last. Anything else is compared with what the tasks saw. [One gap](rewritten-file-changed-in-same-batch.md) was left, and is closed now.

**Test.** `a_change_to_what_a_job_has_rewritten_is_noticed_though_it_comes_before_the_job_ends` tries seven ways of rewriting against three of
meddling, and against none. It failed without the fix, and the script that had shown the bug then exited 0.
`tasks_that_moved_their_samples_away_do_not_keep_their_job_from_being_resumed` guards against refusing too much, and passed before too.

**Cost.** One more row on the namenodes for each new file with a note, and so for each task's record. A task's record marks its removals. The
scheduler counts a path once for each task that wrote it, so a job in which some 300,000 tasks each write outside `$PACTFS_OUT` can only be run
afresh.

**Attempt to break it.** An independent review tried, on real processes, three tasks that append to one file, write logs or use temporary folders, and
tasks that `chmod` and `touch`, swap two files, link one, or remove a folder and make it anew. Each job was up to date, and stale after another's later change.
One that rewrote a file [by another name than it had read it by](own-write-through-link-makes-job-stale.md) was wrongly called stale, which is fixed.
No further change was made while a job ran.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
