# A removed, open file stays unreadable after it has been written afresh

**Showed.** The disk of a mount's `$TMPDIR` lost one writeback, and was sound again. A program emptied its removed file and wrote it anew. All writes and `fsync` succeeded, and reading them gave `EIO`.

**Cause.** By reading: a spill whose sync has failed refuses every later read, of any bytes, and still takes writes. That came with the fix for [zeros](removed-open-file-reads-zeros-that-tmpdir-lost.md).

**Fix.** A file that has been emptied gets a new spill. We first only forgot the failure, but the kernel still had it to tell at the next sync.

**Test.** The second half of `writes_that_the_disk_has_lost_are_never_read_as_zeros` in `mount/src/spill.rs`, which was not run without the fix. The finder's script exits 0.

**Cost.** None.

**Found by.** An independent test of that fix.
