# A write that the scratch disk lost was published as zeros

**Showed.** One writeback failed on a worker's XFS disk, and the file left the page cache. The job published zeros in place of what its task had written.

**Cause.** The kernel keeps such an error for the next sync, and nobody asked.

**Fix.** The worker opens the working folder before the command starts, and calls `syncfs` on it after it has read the outputs. Asking each output would cost less, but would miss a file that the task has read back and removed.

**Test.** `an_attempt_does_not_commit_if_its_disk_has_lost_a_write`.

**Cost.** An attempt with files waits for all of that disk's dirty pages, after it has given up its slot. One lost write costs every such attempt that was running.

**Found by.** An independent test with failing disks.
