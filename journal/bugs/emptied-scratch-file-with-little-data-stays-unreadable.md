# A removed, open file that is emptied and given a little data stays unreadable (open)

**Showed.** The disk of a mount's `$TMPDIR` lost one writeback, and was sound again. A program emptied its removed file and wrote four bytes. The write and `fsync` succeeded, and reading gave `EIO`. So did overwriting the whole file without emptying it.

**Cause.** By reading: `Tree::read` asks the spill for its whole range, though newer layers in memory cover it. The [new spill](emptied-scratch-file-stays-unreadable.md) comes only when the emptying layer is itself spilled, which takes many MiB.

**Test.** `bugs/open/emptied-scratch-file-with-little-data-stays-unreadable`.

**Found by.** An independent test of that fix.
