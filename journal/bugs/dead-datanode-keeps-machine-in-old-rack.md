# A dead datanode's old rack was taken for its machine's

**Showed.** A machine was moved to another rack while one of its datanodes was dead. `wait-safe` then passed with over half of the blocks in one rack.

**Cause.** [A fix](one-machine-in-two-racks.md) let every datanode of a machine have a say in its rack.

**Fix.** Those that are neither written off nor draining count first.

**Test.** `a_dead_datanode_has_no_say_in_which_rack_its_machine_is` failed without the fix. The reproduction now exits 0.

**Cost.** None. If live datanodes of one machine name two racks, one of those is still taken, and [may be the wrong one](machine-that-names-two-racks.md).

**Attempt to break it.** An independent tester reran the reproduction, which passed, and found a new bug: once the only datanode of a machine that names its rack is drained, the machine passes for the rack "default". `wait-safe` then passed with 23 and 26 of 64 blocks in one rack, against none before this fix (drained-datanode-takes-machines-rack).

**Found by.** An independent tester of the fix before it.
