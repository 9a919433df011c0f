# Full disks cost the snapshots of a removed schedule

**Showed.** `schedule remove` said that they would stay until deleted, and they were shed.

**Cause.** Shedding took each snapshot that named a schedule.

**Fix.** The schedule must still exist, also in the batch that deletes.

**Cost.** None.

**Test.** `none_of_a_removed_schedule_is_shed`.

**Found by.** An independent test of the operator's tools.
