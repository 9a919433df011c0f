# A removed, open file read zeros that the mount's temporary disk had lost

**Showed.** A program wrote 300 MiB to a file that it had removed. The disk of the mount's `$TMPDIR` lost a writeback, and the program read zeros with no error.

**Cause.** Such writes go to a local file, which had no checksums and was never synced.

**Fix.** That file is synced before it is read, if it has been written since. Once a sync has failed, every read of its bytes gives `EIO`. Checksums were not used, since the file is overwritten at any offset.

**Cost.** The first read after such writes waits for the local disk. That was not timed.

**Test.** `writes_that_the_disk_has_lost_are_never_read_as_zeros`.

**Found by.** An independent test of the core, with a disk that loses a writeback.
