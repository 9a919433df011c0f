# A refused lookup breaks another account's working folder (open)

**Showed.** On Linux 6.18, after one account was refused a path on a mount for all users, another's `getcwd` there failed, and a mount below it was detached.

**Cause.** The kernel takes any error from the check of a name that it keeps for "gone".

**Why it is open.** The request looks like any other lookup. To answer it with success, or with one of the two errors that the kernel excuses, would tell the refused account that the name exists. Nothing was built, since the kernel that we had, 7.3, does not show the bug.

**Test.** None. It takes that older kernel.

**Found by.** An independent test of the mount.
