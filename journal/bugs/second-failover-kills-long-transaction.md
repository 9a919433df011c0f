# A second failover during a long replay lost the transaction

**Showed.** The client gave up while a healthy coordinator was answering it.

**Cause.** A replay got more time only for passing the furthest request that it had ever reached.

**Fix.** That mark starts again in each reign.

**Test.** `a_replay_that_a_second_failover_interrupts_gets_its_time_again` in `sim/src/scripts/failovers.rs`, which failed without the fix. The
reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix. In its run of the reproduction the commit was answered before the second failover,
so that run shows nothing, and the simulator's test is the evidence.

**Found by.** The independent reviews of `e9bd3a6`.
