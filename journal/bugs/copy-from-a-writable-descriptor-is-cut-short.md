# A copy from a writable descriptor was cut at the old size

**Showed.** `copy_file_range` and `sendfile` gave the new bytes up to the old length.

**Cause.** The kernel cuts them at the size that it knows, and nothing told it another.

**Fix.** A live node has either the lease or a watch, and moves on when that fires. A write that follows such a move with no read in between gets `ESTALE`. A `READ` is answered only once the kernel has the size.

**Cost.** A pin for each change to the file, on each mount that has it open for writing without the lease. For about 20 ms its pages are old.

**Test.** `mount::like_a_disk::writable_descriptors_on_two_mounts_come_to_show_a_disks_bytes_unasked`, which failed before.

**Found by.** An independent test of the mount.
