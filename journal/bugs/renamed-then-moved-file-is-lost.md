# A failed job lost a file that a task had renamed, and then moved into its `outputs`

**Showed.** A task renamed a file, or its folder, on the mount, and then ran `mv` from there to its working folder. A reduce failed, and the file was nowhere.

**Cause.** [The check for such moves](move-to-working-folder-loses-file.md) looked up the removed name outside the transaction, where the file still had its old one.

**Fix.** The worker keeps a task's renames in order, and looks up what a removed name was before them as well.

**Test.** `a_task_cannot_move_an_older_file_into_its_outputs_by_way_of_its_working_folder` has three more routes. It failed without the fix, at the first.

**Cost.** Up to 128 KiB more of a worker's memory for each task. A task whose renames fill that is checked only by the names that it removes.

**Attempt to break it.** On a real cluster an independent review tried one rename, a circle of three, a hard link, a renamed folder and a whole
folder. Each was refused, and the file kept. But the file is still lost if the rename and the removal spell its folder differently, by way of a
symbolic link. With `/l` a link to `/r`, a task ran `pactfs mv /l/a /l/b` and then moved `/r/b` from the mount into its `outputs`. The reduce failed,
and `/r` was empty. So it was after a rename on the mount, `cp -p` and `pactfs rm /l/b`.

**Since then.** This fix has been taken out, and its test replaced: [whatever a task removes is kept](file-moved-in-two-steps-is-lost.md) until its job has published.

**Found by.** An independent review; see [second-fixes-jobs](../reviews/second-fixes-jobs.md).
