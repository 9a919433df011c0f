# `fsck` waited for ever for a hung disk while nobody was writing

**Showed.** Found by reading. A disk that hangs in reads, or in an idle cluster, is never found sick, so the fix of
[fsck-hangs-on-hung-disk](fsck-hangs-on-hung-disk.md) did not apply.

**Cause.** Only writes were timed, and only against those of other datanodes.

**Fix.** A datanode reports how long it has been waiting for one MiB of a copy that it is verifying. After 20 s `fsck` lists it as
not read.

**Test.** `fsck_does_so_even_while_nobody_writes`, in `crates/meta/block-manager/tests/scenarios/dead_ends.rs`, and
`a_disk_that_hangs_in_a_check_is_reported_though_nobody_writes`, in `crates/data/datanode/tests/datanode/orders.rs`. Both failed
without the fix. It was not tried on a real disk.

**Cost.** Reports have a new field.

**Attempt to break it.** An independent review only read the change, and found nothing. It did not hang a disk.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
