# Ruined segment tables passed `fsck`, and cost their copies at the next restart

**Showed.** The tables of three datanodes were damaged in turn, with a clean `fsck` after each. After a restart the data was gone.

**Cause.** A table was read only at the start.

**Fix.** Verifying a copy reads its slot too, and writes it again from memory if it is wrong. A probe does that for all slots.
Both first ask the kernel to drop what it has cached, so that they read the disk.

**Test.** `wait_safe_and_fsck_each_notice_ruined_tables`, in `crates/app/cli/tests/program/datanode_disks.rs`. It failed without the
fix. The reproduction then passed.

**Cost.** `fsck` and the scrubber always read from the disk, and read the table for each copy.

**Attempt to break it.** An independent review reran the reproduction, which passed. It read the mending for races with deletion,
and found none.

**Found by.** The independent reviews of `e9bd3a6`.
