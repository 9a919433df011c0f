# A writable descriptor stayed stale after its mount was paused

**Showed.** It read the old counter 15 s after waking, and its write undid another's.

**Cause.** A broken lease left the pages in place.

**Fix.** A live node has either the lease or a watch, and moves on when that fires. A write that follows such a move with no read in between gets `ESTALE`.

**Cost.** A pin for each change to the file, on each mount that has it open for writing without the lease. For about 20 ms its pages are old.

**Test.** `mount::like_a_disk::a_mount_that_has_lost_its_lease_undoes_no_change_that_its_old_pages_hid`, which failed before.

**Found by.** An independent test of the mount.
