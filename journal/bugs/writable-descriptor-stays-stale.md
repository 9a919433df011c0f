# A writable descriptor stayed stale after a read beside another's lock

**Showed.** 100 + 50 + 1 was saved as 101.

**Cause.** Such a read is served without the lease, and nothing dropped its pages afterwards.

**Fix.** A live node has either the lease or a watch, and moves on when that fires. A write that follows such a move with no read in between gets `ESTALE`.

**Cost.** A pin for each change to the file, on each mount that has it open for writing without the lease. For about 20 ms its pages are old.

**Test.** `mount::like_a_disk::writable_descriptors_on_two_mounts_come_to_show_a_disks_bytes_unasked`, which failed before.

**Found by.** An independent test of the mount.
