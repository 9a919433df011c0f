# An array that filled one file was killed while it queued

**Showed.** 70 of 200 scripts got `EBUSY` after 30 s, though the queue moved all the time.

**Cause.** The timeout was for the whole wait.

**Fix.** A waiter keeps its place from one request to the next, and its timeout starts again whenever the lease changes hands. Turns are as slow as they were.

**Cost.** `TakeLease` and its answer have new fields in format 9. A client may name an early place, but only one who could keep the lease anyway.

**Test.** `mount::like_a_disk::an_open_waits_for_a_lease_for_as_long_as_that_changes_hands`, which failed before.

**Found by.** An independent test of the mount.
