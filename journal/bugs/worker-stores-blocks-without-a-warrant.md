# A worker's key can store blocks in a former submitter's name (open)

**Showed.** Only by reading. A worker that once ran a user's job could go on storing blocks, and holding snapshots, in that user's name. It could not commit them, but they would count toward the user's quota.

**Cause.** `Request::Allocate` needs only a session, and renewing a session needs no warrant.

**Fix.** None has been tried.

**Test.** None, since the unchanged programs did not show it. After a user's job had been published, a `put` of 4 MiB was tried in two ways. Through the task's socket it was told that the transaction had ended.
With the worker's file as `--cluster` it was told "worker worker1 may not do this". Neither stored a byte. That does not refute the reading, which needs a client that keeps the worker's session open. None was written.

**Found by.** [A review](../reviews/following-the-code.md), by reading.
