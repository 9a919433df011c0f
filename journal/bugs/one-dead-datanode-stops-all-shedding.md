# One dead datanode kept a full cluster from shedding snapshots

**Showed.** With any datanode down and not drained, no scheduled snapshot was shed, however little room that one had. The manual had gained words for it, which weakened K6.

**Cause.** [An earlier fix](restart-of-roomy-datanodes-sheds-the-snapshots.md) took any absent datanode for one that may bring room back.

**Fix.** An absent datanode counts with the room that it last reported. That is stored in its row when it is written off, for later coordinators.

**Cost.** A field in format 7. The room is unknown, and nothing is shed, if it was written off before that format. At first the same held [after a failover](dead-datanode-and-failover-stop-shedding.md).

**Test.** `a_dead_datanode_whose_room_would_not_help_keeps_no_coordinator_from_shedding`.

**Found by.** A comparison of the promises with the manual.
