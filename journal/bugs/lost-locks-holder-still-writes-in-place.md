# The holder of a lost lock wrote an open file in place

**Showed.** After a pause it wrote and synced a counter while another mount held the lock.

**Cause.** Only appends were fenced on files that were open already.

**Fix.** The first write in place of each layer asks whether the lock still stands. [Earlier writes can still come late](writes-from-before-a-pause-commit-after-the-lock.md).

**Cost.** That question, for each layer that is written under an exclusive lock.

**Test.** `mount::under_locks::all_who_share_a_lock_that_was_lost_are_fenced`.

**Found by.** An independent test of [the fixes to the mount](../mount-rules.md).
