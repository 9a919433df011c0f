# A machine whose datanodes named two racks could be counted in the wrong one

**Showed.** One datanode of a machine in `r1` was started with `--rack r2`. `wait-safe` passed with about 20 of 64 blocks on datanodes that all named `r1`.

**Cause.** A machine has [one rack](one-machine-in-two-racks.md). Between two that live datanodes named, their hashes decided. A [dead datanode's](drained-datanode-takes-machines-rack.md) counted if no other named one.

**Fix.** The machine's rack is [recorded](../racks.md), and only `admin set-rack` changes it. A datanode that contradicts the record serves reads, takes no copies, and holds up `wait-safe`.

**Test.** `a_datanode_that_contradicts_its_machines_rack_takes_no_copies_and_holds_up_a_survey`, and the three after it.

**Cost.** Moving a machine takes one more command. Datanodes that share a machine can no longer pass for several racks without `--host`.

**Attempt to break it.** None yet.

**Found by.** A reading of what earlier fixes had left.
