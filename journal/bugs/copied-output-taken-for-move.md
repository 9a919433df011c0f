# A task failed for a move that it had not made, or that could lose nothing

**Showed.** A task copied a file into its `outputs` with `cp -p`, saved it under another name, and removed the first. The attempt failed, saying that the file would
be lost. So did one that removed one of two hard links, and one that removed another file of the same size and time. The first works on `e9bd3a6`.

**Cause.** [The check for moves](move-to-working-folder-loses-file.md) compared only sizes and times.

**Fix.** The check is gone, since [what a task removes is kept](file-moved-in-two-steps-is-lost.md).

**Test.** `a_task_may_remove_a_file_of_which_it_leaves_a_copy_and_its_own_after_a_refused_move` failed without the fix. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** [An independent review](../reviews/jobs-fixes.md#keeping-what-tasks-remove) ran the reproduction again, and a job that rewrote files with `sed -i` and `gzip`. That one
published, was up to date, and left nothing behind.

**Found by.** An independent review; see [second-fixes-jobs](../reviews/second-fixes-jobs.md).
