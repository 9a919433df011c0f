# A restart of the datanodes that had room cost the scheduled snapshots

**Showed.** On a cluster that was 90% free, a snapshot was deleted every 5 s while its two large datanodes were down.

**Cause.** Free room was summed over those that reported.

**Fix.** The rule of 5% applies only while no datanode is down. Refusing writes as full already allowed for those that are.

**Cost.** With a datanode down and not drained, nothing is shed until writes are refused as full.

**Test.** `none_is_shed_while_the_datanodes_with_room_are_only_down`.

**Found by.** An independent test of the operator's tools.
