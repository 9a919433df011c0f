# A new coordinator let writes use the reserve

**Showed.** With the namenodes' disks nearly full, a `mkdir` that waited through a failover succeeded.

**Cause.** Only a coordinator measures room. A new one served while its first measurement was under way, and took the room to be unlimited.

**Fix.** It measures the members before it serves.

**Test.** `a_new_coordinator_lends_no_room_before_it_has_measured_any`.

**Cost.** One more round trip in a takeover, or up to a second if a member falls silent just then. Not timed.

**Found by.** The simulator: seed 5 of `an_evicted_namenode_with_a_full_disk_lends_no_room`.
