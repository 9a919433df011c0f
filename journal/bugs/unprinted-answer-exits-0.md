# A command whose answer went nowhere exited 0

**Showed.** `ls` and `stat` exited 0 with stdout closed or open only for reading. So did `batch`, and also when its last replies met a full
disk.

**Cause.** The standard library's stdout hides `EBADF`. In `batch`, a reply that failed to be written gave its cost back first, and so
passed for answered.

**Fix.** Reports and replies are written to the descriptor itself. `batch` keeps the cost of a reply that it could not write, and exits 3,
since the request may have committed. A node starts whatever its stdout is.

**Test.** `an_answer_that_cannot_be_printed_is_a_failure` failed without the fix, and passes with it.

**Cost.** `batch` exits 3 when its reader has left, where it exited 0 or 1 by chance.

**Attempt to break it.** An independent review gave `ls`, `cat`, `du`, `df`, `status`, `fsck`, `txn list`, `completions` and `batch` a
stdout that was closed, read-only or full. Each failed, and only `--help` exits 0. `snapshot create` and `cluster up` still exit 0 once
their change is made, and so does `ls` into a pipe whose reader leaves.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
