# Briefly full namenodes shed the scheduled snapshots

**Showed.** If another program fills the namenodes' disks for 30 s, scheduled snapshots are deleted, though they keep few rows.

**Cause.** For namenodes there is no test of what would be gained.

**Fix.** The test of gain that datanodes had now serves both. The rows that only sheddable snapshots keep, compressed, and at four bytes of disk for each, must make up what the namenodes lack.
Each namenode also says how much room it could have at best: its store never shrinks, so on a disk that something else has filled no rows would be enough.

**Cost.** While namenodes are short, the coordinator reads all superseded versions every 5 s. A field in format 6: until two namenodes run 0.6.0, none is shed for their sake.

**Test.** `full_namenodes_shed_none_that_keeps_few_rows` and `full_namenodes_shed_none_if_no_rows_would_be_enough`. `so_do_full_namenodes` had demanded this very bug, by shedding an empty snapshot. Its snapshot now keeps 8 MiB of rows.

**Found by.** An independent test of the fixes to backups and snapshots.
