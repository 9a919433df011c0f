# The 1,025th process to join a transaction waited for an earlier one to end

**Showed.** 1,024 participants each made a request and stayed. The next one's request was never served, so processes that wait for each
other, as in one pipeline, would hang.

**Cause.** The owner serves 1,024 connections, and each participant kept one open for as long as it lived.

**Fix.** Only 512 connections may stay between requests. The answer on any other says that it is the last, and the participant connects
again for its next request. It also waits if the socket's backlog is full, which it used to take for the end of the transaction.

**Test.** `participants_that_stay_do_not_keep_later_ones_out` was seen to fail without the fix.

**Cost.** Each answer to a participant has one more byte. Beyond 512 participants, each request costs a connection.

**Attempt to break it.** An independent review read it, and ran two builds against each other. [The changed reply had no new
version](joined-build-mismatch.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
