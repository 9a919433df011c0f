# Two datanodes of one machine passed for far apart if they named different racks

**Showed.** A machine's second datanode was started without `--rack`, as the deployment guide showed. Old blocks were then spread onto that machine alone, about 25 of 64, while `fsck` and `wait-safe` passed.

**Cause.** Racks were compared before machines.

**Fix.** Each machine is taken to be in one rack, whatever its datanodes say, and a rack that was named counts before the default. If all datanodes give one machine, their racks count as before, and `wait-safe` says that only a disk may be taken.

**Test.** `two_datanodes_of_one_machine_are_not_apart_for_naming_different_racks` failed without the fix. The reproduction now exits 0.

**Cost.** Machines in different racks must have different names, or `--host`. `df` still shows the rack that each datanode gives.

**Attempt to break it.** An independent tester reran the reproduction, which passed, and moved a machine with one dead datanode to another rack. The dead one's old rack was taken for the machine's, and `wait-safe` passed with over half of the blocks in one rack ([dead-datanode-keeps-machine-in-old-rack](dead-datanode-keeps-machine-in-old-rack.md), new with this fix).

**Found by.** An independent tester of the operator's tools.
