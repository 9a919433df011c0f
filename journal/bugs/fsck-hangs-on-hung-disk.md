# `fsck` never ended while a datanode's disk hung

**Showed.** It printed nothing, and nobody else's could start.

**Cause.** It waited for every live datanode.

**Fix.** One whose disk is known to hang is listed as not read, like one that is down. A hang is known only once it has held up a
write while other datanodes were writing.

**Test.** `fsck_lists_a_datanode_whose_disk_hangs_as_not_read`, in `crates/meta/block-manager/tests/scenarios/dead_ends.rs`. It failed without
the fix. The reproduction then passed.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, which passed. It found that the fix needs writers: see
[fsck-hangs-on-idle-hung-disk](fsck-hangs-on-idle-hung-disk.md).

**Found by.** The independent reviews of `e9bd3a6`.
