# What a mounted transaction writes has times from before its commit

**Showed.** A target was made from a source's old bytes while a transaction had written new ones. After the commit the target was the newer.

**Cause.** A transaction's mount sends the time of each write.

**Why it stayed open.** Its programs have seen those times, and `make` within it relies on their order. To give every file the commit's time would lose that order, and would bring back [an earlier bug](run-mount-shows-newer-mtime.md). A fix needs the coordinator to shift the times at the commit, which is a change of protocol. It was not tried.

**Fix.** Just before `run --mount` commits, it gives every file that it has written the present ctime. If it has changed an older file, that file and all that it wrote afterwards also get the present mtime, in their order. Other new files keep theirs, as they would if they were renamed into place on a disk. Shifting those too would outdate every `.pyc` of a `pip install`. From 0.9.0 on the mounts of tasks and atomic scripts do the same, if they have changed an older file. That costs them two steps for each file that they wrote.

**Test.** `mount::transaction::a_transactions_changes_are_no_older_than_what_was_made_of_the_old_bytes_meanwhile`, and for tasks `mount::times::a_tasks_change_is_no_older_than_what_was_made_of_the_old_bytes_meanwhile`, which failed before.

**Found by.** Reading, while [the same was fixed for everyday mounts](make-misses-a-write-that-commits-later.md).
