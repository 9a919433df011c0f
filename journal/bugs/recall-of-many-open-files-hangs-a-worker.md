# Recalling many leases hung a worker

**Showed.** One commit to 2,000 files that a script had open stopped all of that worker's scripts for good.

**Cause.** Each hold of a file's lock kept one of the runtime's 512 blocking threads while it waited for a purge, which needed another.

**Fix.** The door's visits have threads of their own. Each mount has a bound of 256 for each kind of visit, and no kind waits for room of its own kind.

**Cost.** One more thread is started for each visit.

**Test.** `mount::like_a_disk::one_commit_can_recall_the_leases_of_many_files_that_have_pages`, which had not ended after minutes before.

**Found by.** An independent test of the mount.
