# A script's `find -user $USER -delete` removed a colleague's files

**Showed.** In a batch script every file seemed to be the submitter's. So it did in a task, under `run --mount`, and on an everyday mount for owners that the machine did not know.

**Cause.** Those mounts showed one number for all owners, though only a user namespace needs that.

**Fix.** Only the user's own files show as ours. Others have their true number or a stand-in. A worker with task accounts serves `mount = true` itself, so that it needs no user namespace. [One that still does](colleagues-file-is-ones-own-in-a-user-namespace.md) has the bug.

**Cost.** A lookup a minute for each owner. A task's mount uses the worker's memory. The kernel applies the sticky bit to an administrator's script too.

**Test.** `a_script_tells_its_users_files_from_a_colleagues_and_can_name_its_user`, which failed before. So did `a_task_tells_its_users_files_from_a_colleagues` and `a_colleagues_file_is_not_ones_own_on_a_mount_and_can_still_be_copied`.

**Found by.** An independent test of rights.
