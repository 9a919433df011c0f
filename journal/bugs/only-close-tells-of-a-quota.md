# Only `close` tells of a quota that others have just used up (open)

**Showed.** `python3 x.py > out` exited 0 with an empty file.

**Cause.** Writes are buffered, and the kernel drops the error of the flush at a process's exit.

**Fix.** An everyday mount keeps a report of the quotas, at most 10 s old. A write that seems to pass one commits before it is answered. If others use up the room within those 10 s, only `close` still tells.

**Cost.** Two requests every 10 s while files grow, for which one write waits, in an outage for 3 s. An append that is committed so may be parted in two.

**Test.** `mount::like_a_disk::the_write_that_passes_a_quota_fails`, which failed before.

**Still open.** Within those 10 s Python still exits 0, and its output is lost. [A script](../../bugs/open/only-close-tells-of-a-quota) shows it.

**Found by.** An independent test of the mount.
