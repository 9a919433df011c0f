# Commits were confirmed on one machine while another was in maintenance

**Showed.** Of three machines one was in maintenance and one crashed. Writes were acknowledged with both copies on the third, and were lost with it.

**Cause.** The rule counted machines in service, which includes those that are full or in maintenance. It did not look at where the copies were.

**Fix.** In a cluster of three machines, a commit's own receipts must be from two. `DatanodeTable::are_enough` says so, for commits and for refusals.

**Cost.** A cluster with room on only one machine refuses writes as full, until rebalancing has made room on another.

**Test.** `last_machine.rs`, in the block manager's scenarios.

**Missed at first.** An independent test of the fix lost data in the same way with one machine drained, since that was not counted among the three. A machine now counts until it is forgotten, so draining dead machines no longer lets writes go on: forgetting them does.

**Found by.** An independent test of blocks, on `caa620de`.
