# A script failed for a write that its disk had lost before it began

**Showed.** A disk lost another program's write and was mended, before the worker was even started. All three tasks of a later array were `FAILED` with "may have saved wrong bytes". No release has this.

**Cause.** [Scripts ask their disks](script-commits-zeros-that-its-scratch-disk-lost.md) by `syncfs`, which also reports a failure from before its descriptor was opened, if no `syncfs` has reported it yet.

**Fix.** Both disks are also synced before an ordinary script starts, and that answer is dropped. Tasks and atomic scripts are only run again, so they are spared that wait.
Syncing once as the worker starts would have missed a loss while it is idle.

**Test.** `a_script_does_not_fail_for_a_write_that_was_lost_before_it_began`.

**Cost.** An ordinary script waits for those disks at its start as well as at its end, and for good if one hangs. It has not been timed.

**Found by.** An independent test of the fixes to jobs and batch scripts.
