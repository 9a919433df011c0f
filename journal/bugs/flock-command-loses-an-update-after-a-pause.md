# The command under flock(1) went on after its lock was lost

**Showed.** Its mount was paused for 20 s. The command then overwrote the update of the lock's next holder.

**Cause.** Only the process that had asked for a lock was fenced, and only its changes of names and its opens.

**Fix.** The fence covers the locker, the opener of the locked file, their descendants, and orphans that have a descriptor of it. It also covers attributes, `truncate`, and appends to files that were open already.

**Cost.** While a mount has an exclusive lock, each change reads its caller's ancestors from `/proc`, and may scan its descriptors. A fenced append that fails takes along the uncommitted appends of other programs to that version.

**Test.** `mount::under_locks::all_who_share_a_lock_that_was_lost_are_fenced`.

**Found by.** An independent test of the mount.
