# A removed, open file that is emptied and given a little data stays unreadable

**Showed.** The disk of a mount's `$TMPDIR` lost one writeback, and was sound again. A program emptied its removed file and wrote four bytes. The write and `fsync` succeeded, and reading gave `EIO`. So did overwriting the whole file without emptying it.

**Cause.** By reading: `Tree::read` asks the spill for its whole range, though newer layers in memory cover it. The [new spill](emptied-scratch-file-stays-unreadable.md) comes only when the emptying layer is itself spilled, which takes many MiB.

**Fix.** A read asks the spill only for what the layers leave showing.

**Test.** `writes_that_the_disk_has_lost_are_never_read_as_zeros`, in `mount/src/spill.rs`. The finder's script exited 1 before the fix, and 0 after.

**Found by.** An independent test of that fix.
