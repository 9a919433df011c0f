# After a refused move of a folder, a task could not remove its own file there

**Showed.** An independent review met it while trying the refusal of moves into `$PACTFS_OUT`.

**Cause.** So that `shutil.move` could not copy and then remove, all removals at or below the refused path were barred.

**Fix.** The bar is gone, since [what a task removes is kept](file-moved-in-two-steps-is-lost.md).

**Test.** It is the second case of `a_task_may_remove_a_file_of_which_it_leaves_a_copy_and_its_own_after_a_refused_move`, which failed without the fix, at its first.
The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** [An independent review](../reviews/jobs-fixes.md#keeping-what-tasks-remove) ran the reproduction again, and attacked [what has replaced the bar](file-moved-in-two-steps-is-lost.md).

**Found by.** An independent review.
