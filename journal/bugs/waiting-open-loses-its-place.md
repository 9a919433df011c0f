# An open that waited for a lease lost its place every second

**Showed.** Of 60 mounts some had several turns while another got `EBUSY`.

**Cause.** Each request made a new claim, at the back.

**Fix.** A waiter keeps its place from one request to the next, and its timeout starts again whenever the lease changes hands.

**Cost.** `TakeLease` and its answer have new fields in format 9. A client may name an early place, but only one who could keep the lease anyway.

**Test.** `mount::like_a_disk::an_open_waits_for_a_lease_for_as_long_as_that_changes_hands`, which failed before, for the timeout. The order is shown by the reproduction, where none waited for more than 62 turns among 60 mounts.

**Found by.** An independent test of the mount.
