# A conditional PUT that lost its race got 503

**Showed.** So it was when two datanodes had restarted during the uploads.

**Cause.** A commit that needs new receipts takes a second request, and the coordinator runs only a first one again.

**Fix.** After a conflict the gateway judges the conditions again.

**Cost.** None. A PUT with no condition still gets 503 there. Nothing has changed then, and clients repeat it.

**Test.** `test_a_conditional_write_that_loses_beside_restarts_is_told_so` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
