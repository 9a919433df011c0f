# Drained datanodes stopped a cold start

**Showed.** With four of seven datanodes drained and switched off, nothing was read or written after a restart.

**Cause.** [The wait for witnesses](rollback-goes-unnoticed.md) counted them among the silent.

**Fix.** It does not await those that are drained, or being drained.

**Test.** `a_cold_start_goes_on_without_the_datanodes_that_are_drained`.

**Cost.** A rollback that only they could tell of is noticed when one starts.

**Found by.** An independent test of the fixes to the namenodes.
