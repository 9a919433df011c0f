# A call on a mount gave up when an earlier one did

**Showed.** In an outage of over 30 s, calls on a mount got `EIO` after as little as 0.05 s. Had the cluster come back a second later, they would have failed needlessly.

**Cause.** Calls share a lease's renewal or a folder's listing. When that ran out of time, all who waited for it failed, however late they had joined.

**Fix.** Such a call waits for a further request, until its own timeout has passed. Simply asking again by itself would have made nearly every call wait twice the timeout.

**Test.** `each_call_rides_out_an_outage_for_its_own_timeout_and_no_longer`, which failed before.

**Found by.** [The fault check](../runs/promise-checks.md), on seeds 18202 and 19002.
