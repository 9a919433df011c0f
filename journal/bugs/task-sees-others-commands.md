# A task could read other users' commands in `/proc`

**Showed.** Under `--task-accounts`, one user's task printed the sample's name and a token from the arguments of another's.

**Cause.** Tasks had the machine's `/proc`.

**Fix.** A worker with accounts takes a mount namespace of its own as it starts, and mounts `/proc` there with `hidepid`.

**Test.** `a_task_sees_only_its_own_accounts_processes` was seen to fail without the fix. The reproduction now exits 0.

**Cost.** Where mounts are not shared, tasks do not see those made after their worker started. The worker's `data` mount cannot be seen from
outside. A worker that may not mount only warns.

**Attempt to break it.** An independent review reran the reproduction, and showed the bug on [a worker that may not
mount](unprivileged-worker-shows-commands.md). That has since been fixed.

**Found by.** The independent reviews of `e9bd3a6`.
