# A machine left its rack when the only datanode that named it was drained

**Showed.** A machine's second datanode had no `--rack`. Once the first was draining, about 25 of 64 new blocks had both copies in one rack, and `wait-safe` passed.

**Cause.** [A fix](dead-datanode-keeps-machine-in-old-rack.md) let a datanode that stays count first, even if it names no rack.

**Fix.** A rack that was named counts first, and then a datanode that stays (`keeper/registry.rs`).

**Test.** `a_machine_stays_in_its_rack_when_the_only_datanode_that_named_it_is_drained` failed without the fix. The reproduction now exits 0.

**Cost.** A dead datanode's rack is still taken if no other on its machine names one.

**Attempt to break it.** An independent tester drained the only datanode that named its machine's rack, restarted every namenode, stopped that datanode, and gave the machine another rack; every block was in two racks after each step. Once that datanode is forgotten, nothing names the rack any more: 20 of 64 new blocks then had both copies in it and `wait-safe` passed, which is what deployment.md warns of for datanodes without `--rack`.

**Found by.** An independent tester of the fix before it.
