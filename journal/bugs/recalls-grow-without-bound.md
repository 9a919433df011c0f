# A client that acknowledged no recalls lengthened a list without bound

**Showed.** It was found by reading, and never met.

**Cause.** Only a holder's leases were bounded, and a recall outlives its lease.

**Fix.** A holder with 65,536 unacknowledged recalls must start afresh.

**Cost.** None.

**Test.** `a_holder_that_acknowledges_no_recalls_is_made_to_start_afresh`, which failed before.

**Found by.** An independent review of leases.
