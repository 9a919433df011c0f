# A failed job lost a file that Python had moved into its output

**Showed.** A task ran `shutil.move` from its input to `$PACTFS_OUT`. The rename was refused, so Python copied the file and removed it. The job then
failed.

**Cause.** The namenode refused [only the rename](failed-job-destroys-moved-files.md).

**Fix.** A transaction remembers what it has been refused to move there, and refuses to remove or replace that, or anything below it. A replay repeats
the refused step, so a new coordinator knows it too.

**Test.** `a_task_cannot_remove_what_it_was_not_allowed_to_move_into_its_output` tries a file and a tree, by commands and by Python. It failed without
the fix.

**Cost.** Such a task now fails.

**Attempt to break it.** An independent review tried four variants on real processes. `mv` on the mount was refused, and so was replacing the original
afterwards by a rename. A task that fell back on a copy could still rename the original, and its job was up to date. But once the move of a folder has
been refused, the task cannot remove even a file that it then makes there itself. That was left as part of the cost. No failover was tried.

**Since then.** This fix has been taken out, and its test replaced: [whatever a task removes is kept](file-moved-in-two-steps-is-lost.md) until its job has published.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
