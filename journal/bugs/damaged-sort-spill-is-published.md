# A byte that changed on a worker's scratch disk was published

**Showed.** One byte of a map's spilled output was altered, and its reduce read the altered record.

**Cause.** The files of sorts, and of merges in several passes, had no checksums.

**Fix.** They are made of pages of 4 KiB, each with a checksum that is checked before any of its bytes are used. A mismatch is trouble on the worker,
and the task is run again.

**Test.** `damaged_scratch.rs` damages a sort and a merge. Both tests failed without the fix, and the reproduction now exits 0.

**Cost.** Spilled bytes are hashed and copied once more in each direction. That was not measured.

**Attempt to break it.** An independent review only reran the reproduction, which exited 0.

**Found by.** The independent reviews of `e9bd3a6`.
