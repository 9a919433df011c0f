# A restart of the datanodes that had room cost the scheduled snapshots

**Showed.** On a cluster that was 90% free, a snapshot was deleted every 5 s while its two large datanodes were down.

**Cause.** Free room was summed over those that reported.

**Fix.** Datanodes count as short only while none is down. A first fix made an exception for writes that are refused as full, and an independent test showed that those are, once the absent datanodes have been written off.

**Cost.** With a datanode down and not drained, nothing is shed for the datanodes' room, even if writes are refused.

**Test.** `none_is_shed_while_the_datanodes_with_room_are_only_down`.

**Found by.** An independent test of the operator's tools.
