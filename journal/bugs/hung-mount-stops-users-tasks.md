# A mount that did not answer, within an account's folder, stopped that user's tasks

**Showed.** Root mounted a FUSE filesystem that nobody served within a folder of an account's in `/dev/shm`. After its worker had restarted, that user's next job did not run. An independent review found it.

**Cause.** [The first fix](hung-mount-stops-tidying.md) covered only the names directly in the shared folders. The walk below them asked each name for its kind, and hung there with the account's lock held.

**Fix.** The walk passes over a folder on which something is mounted, without asking it.

**Test.** `nor_does_one_within_an_accounts_folder_keep_its_tasks_from_running`, in `crates/app/cli/tests/program/jobs/accounts.rs`. Without the fix its job hung until it was ended by hand, five minutes later. In the script that showed the bug, the job then ran.

**Cost.** One more system call for each folder that is removed or measured. A single file that is mounted there is still asked.

**Attempt to break it.** An independent review only read it. Only a mount point is passed over. Where a filesystem's listings do not give kinds, a mount within it is still asked, and can hang the walk. [That has since been fixed](hung-mount-on-a-file-stops-users-tasks.md), for single files too.

**Found by.** An independent review; see [second-fixes-workers](../reviews/second-fixes-workers.md).
