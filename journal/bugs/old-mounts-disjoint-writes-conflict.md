# Transactions' mounts of 0.4.0 conflict over different parts of one file, once the coordinator is upgraded

**Showed.** Two `run --mount` of 0.4.0 each overwrote one byte, and the later one conflicted. So do its `du` and `ls -l` under `run`. Nothing is lost.

**Cause.** [Validating versions](../validated-fields.md#what-it-costs-old-clients). Those programs ask for all of a stat, and cannot say that they use less.

**Fix.** None. The fix that caused it stays, since the old bug lost confirmed bytes.

**Test.** None is left.

**Ended.** Release 0.8.0 refuses every earlier program, so no such mount can meet its coordinator.

**Found by.** An independent test of the fixes to transactions.
