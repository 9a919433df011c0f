# A killed mount's leases barred its user for an hour

**Showed.** After a mount with 40,000 files open for writing was killed, its user could open none for writing.

**Cause.** Leases whose holder has no session are kept for an hour, in case it was only paused. They counted against the user's limit.

**Fix.** They are counted apart, and those beyond the same limit are broken.

**Cost.** A user can have twice as many lease rows. The limit still binds until the dead mount's session has expired, after 20 s.

**Test.** `the_leases_of_dead_mounts_do_not_count_against_their_user` in the simulator, which failed before.

**Found by.** An independent test of the core.
