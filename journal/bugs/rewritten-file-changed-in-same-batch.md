# A change in the very batch that committed a task was taken for the task's own

**Showed.** A task read and truncated a file, and another client emptied it, both while the namenodes were paused. The job was afterwards called up to
date.

**Cause.** A file's version was the last batch that changed it, and a batch holds many commits.

**Fix.** A version now names the transaction too, as `Stat::changed_by`. A changed file is the job's own only if one of its tasks' transactions
changed it last.

**Test.** `a_version_names_the_last_of_the_transactions_in_its_batch` puts two commits in one batch, and
`a_change_in_the_very_batch_that_commits_a_task_is_not_the_tasks_own` judges such a version. Neither compiles without the new field. The script, which
had shown the bug in two runs of three, now exits 0.

**Cost.** The namenodes' store has format 6, and `Stat` has changed on the wire. The row of each file or folder that has changed since it was made is
a few bytes longer.

**Attempt to break it.** [An independent review](../reviews/staleness-fixes.md) ran the script again, which exited 0, and read the code. Its random jobs
met no wrong answer of this kind, but did not aim at one batch.

**Found by.** Not recorded. It was met while other bugs were being fixed.
