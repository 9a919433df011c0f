# A log's reader missed its own mount's rewrite

**Showed.** A reader opened a file beside an appender on its mount. A program of that mount then wrote the file in place, and synced it. The reader went on showing the old bytes, even under a lock, in two cases:

- Another client removed or replaced the file before the reader next read. `verify/mount-model/run --seed 730419` met that after 17,684 lines of calls.
- The write was a `copy_file_range` that shared blocks, as that of `cp` is.

The saved file was right.

**Cause.** Such a reader is [a follower](../live-inode.md#a-logs-followers), with pages of its own. A commit only notes that it owes a move, and its next read pins the newest version. A removed file has none. A shared copy commits by a path of its own, which noted nothing.

**Fix.** Both paths note the move, and pin the version for it before the writer is answered. That costs a request for each commit while a follower owes a move.

**Test.** The last two in `mount::followers`, which failed before.

**Found by.** [An independent test of the mount](../reviews/mount-again-0.8.0.md).
