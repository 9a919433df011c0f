# A mount that did not answer kept every account's leftovers from being removed

**Showed.** With a FUSE mount that nobody served directly in `/run/lock`, what a job had left in `/dev/shm` stayed.

**Cause.** [The worker](task-leaves-shared-memory.md) asked for the owner of each name in the shared folders, and that call never returned. Each job's end so took a thread for good.

**Fix.** It takes the owner that the kernel has, and does not ask the mount.

**Test.** `a_mount_that_never_answers_does_not_keep_leftovers_from_going`, in `crates/app/cli/tests/program/jobs/accounts.rs`. It was not run without the fix, but a script with the same mount
showed the bug before the fix and not after it.

**Cost.** None.

**Attempt to break it.** An independent review put the mount one level down, in a folder of an account's. There it [still hung the tidying, and that user's tasks too](hung-mount-stops-users-tasks.md), which is fixed.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
