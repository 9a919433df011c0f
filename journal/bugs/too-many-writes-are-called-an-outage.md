# Too many writes were called an outage

**Showed.** A task that patched 110,000 ranges was run again 100 times, and `batch` got `unavailable`.

**Cause.** Any error of a deferred write was given that kind.

**Fix.** `no_space` and `invalid` keep their kinds.

**Cost.** None.

**Test.** `deferred_writes_that_pass_the_limit_of_a_transaction_are_not_called_an_outage`, which failed before.

**Found by.** An independent test of the core.
