# A failed job loses a file that a task has moved by way of its working folder (open)

**Showed.** A task moved a file from the mount to its working folder, and from there into `$PACTFS_OUT`. A reduce failed, and the file was nowhere. So was one that
was moved into `outputs` and then touched, and one that was empty. `e9bd3a6` loses the first too.

**Cause.** Between two filesystems `mv` copies and removes. The removal commits with the task, and the copy goes with the job.
[The check](move-to-working-folder-loses-file.md) knows a moved file only by its size and time, and looks only in `outputs`.

**Fix.** None has been tried. The same check could be made of what a task has written in `$PACTFS_OUT`. Only keeping what a job's tasks remove until it has
published would close every route.

**Test.** `bugs/open/file-moved-in-two-steps-is-lost`.

**Cost.** None.

**Attempt to break it.** None yet.
