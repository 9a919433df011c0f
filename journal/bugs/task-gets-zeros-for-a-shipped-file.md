# A task got zeros for a shipped file, and its job published

**Showed.** A worker's own disk lost one writeback. The running attempt was interrupted, but its retry got 9 MB of zeros in a shipped file of 24, and the job published.

**Cause.** A job's files were unpacked once, with no checksums, and each attempt copied them from there. An attempt hears only of writes that are lost after it has begun.

**Fix.** Each copy is checked against a checksum in memory. A mismatch is trouble on the worker, and that job's later attempts there get their files from the filesystem.
An attempt also begins to listen for lost writes before its copies are made, and not after.

**Cost.** Copies pass through the worker and are hashed, so a disk can no longer share their blocks. That was not timed.

**Test.** `no_attempt_gets_a_shipped_file_that_the_disk_has_damaged`.

**Found by.** An independent test of the core, with a disk that loses a writeback.
