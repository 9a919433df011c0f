# After the namenodes had been full, one that was paused stalled writes for 2 s more

**Showed.** In a recorded run, a pause of the coordinator stalled writes for 2.6 s, where 2 s is the limit. Its successor had last seen the disks full.

**Cause.** Nobody is refused on an old measurement of the room. A new one waited a second for the paused namenode, after waiting as long for the one before it.

**Fix.** A namenode whose heartbeats do not arrive is not asked. It counts as before, as one that did not answer.

**Test.** `a_silent_namenode_delays_no_write_once_the_others_have_room_again` in `sim/src/scripts/sick.rs`. Without the fix a write took 2.0 s. The recorded run was not repeated.

**Cost.** None.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) only read it, and found nothing: one that is skipped counts just as one that timed out.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
