# A cold coordinator made blocks on older rows

**Showed.** Older rows waited for the datanodes and served nobody. Yet when the newer disks were put back, a block on one datanode raised the alarm of a rollback.

**Cause.** Compaction and coding paused for a pending rollback, but not while the coordinator was cold.

**Fix.** They pause for both.

**Test.** The simulator's drill of a rollback.

**Cost.** They begin later after a cold start.

**Found by.** The simulator: seed 287.
