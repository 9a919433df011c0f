# Transactions' mounts of 0.4.0 conflict over different parts of one file, once the coordinator is upgraded (open)

**Showed.** Two `run --mount` of 0.4.0 each overwrote one byte, and the later one conflicted. So do its `du` and `ls -l` under `run`. Nothing is lost.

**Cause.** [Validating versions](../validated-fields.md#what-it-costs-old-clients). Those programs ask for all of a stat, and cannot say that they use less.

**Fix.** None. The fix that caused it stays, since the old bug lost confirmed bytes.

**Test.** `bugs/open/old-mounts-disjoint-writes-conflict`.

**Found by.** An independent test of the fixes to transactions.
