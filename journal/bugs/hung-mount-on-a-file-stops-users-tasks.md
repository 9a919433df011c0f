# A mount that did not answer still hung the walk, unless it was listed as a folder

**Showed.** A FUSE filesystem that nobody served was mounted on a file in an account's folder, and that user's next job did not run. On a filesystem whose listings give no kinds, any mount would have done the same.

**Cause.** [The earlier fix](hung-mount-stops-users-tasks.md) looked for a mount only on names that were listed as folders.

**Fix.** It looks on every name, and does not use the listed kind.

**Test.** `nor_does_one_that_is_not_listed_as_a_folder`, in `crates/app/cli/tests/program/jobs/accounts.rs`, did not end without the fix. No filesystem without kinds was tried.

**Cost.** Two more system calls for each file that is removed or measured.

**Attempt to break it.** An independent review only read it, and found nothing.

**Found by.** An independent attempt to break [an earlier fix](hung-mount-stops-users-tasks.md).
