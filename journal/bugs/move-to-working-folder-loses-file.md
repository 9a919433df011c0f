# A failed job lost a file that `mv` had taken from the mount into its `outputs`

**Showed.** A task ran `mv $PACTFS_MOUNT/reads/a .`, and named the file in `outputs`. A reduce failed, and the file was nowhere.

**Cause.** Between two filesystems `mv` copies and removes, so the cluster saw no rename to refuse.

**Fix.** Before it stores `outputs`, the worker looks up the older files that the task has removed. If an output has the size and the time of one, to
the nanosecond, the attempt fails.

**Test.** `a_task_cannot_move_an_older_file_into_its_outputs_by_way_of_its_working_folder` failed without the fix.

**Cost.** One more request for each 256 names that a task with `outputs` removes, of which the first 2,000 or so are looked at. A task that compresses
or converts a file and removes the original has asked for that removal, which still stands if the job fails.

**Attempt to break it.** An independent review ran some fifteen variants on real processes. Python's `shutil.move` was caught. A plain copy, a copy before
a rename or `sed -i`, and a task's own temporary file were let through. A file that was [renamed first](renamed-then-moved-file-is-lost.md) was lost, which is
now fixed. So is one that is [moved on into `$PACTFS_OUT`, touched, or empty](file-moved-in-two-steps-is-lost.md), which was left open. And the fix
[fails some sound jobs](copied-output-taken-for-move.md), which was left open too.

**Since then.** This fix has been taken out, and its test replaced: [whatever a task removes is kept](file-moved-in-two-steps-is-lost.md) until its job has published.

**Found by.** An independent review; see [jobs-fixes](../reviews/jobs-fixes.md).
