# A large commit and a mount waited for each other for good

**Showed.** A commit of 33,000 scattered writes met a mount's lease. Both hung, and so did every later large commit of that user.

**Cause.** The commit kept its user's permits for scattered writes while it waited for the lease. The holder needed some to commit and give way.

**Fix.** [The rule](../waits.md): permits are taken for each pass through the sequencer, and given back after it.

**Cost.** A commit that needs several passes queues for permits at each.

**Test.** `a_commit_that_waits_for_a_lease_lets_its_holder_commit` in the simulator, which failed before. Two seeds in three now have only 1 or 3 permits.

**Found by.** An independent test of the core.
