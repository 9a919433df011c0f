# Namenodes shed a snapshot and stayed full

**Showed.** A snapshot that kept 4 MiB of rows was shed when 11 MiB were lacking.

**Cause.** Each byte of rows was taken to free four of disk, which is the worst case for writing it.

**Fix.** The rows must have as many bytes as are lacking.

**Cost.** Some shortages that shedding might have ended now wait for an operator.

**Test.** `full_namenodes_shed_none_that_keeps_less_than_they_lack`. `so_do_full_namenodes` now checks that writes go on.

**Found by.** An independent test of the fixes to blocks, coding and snapshots.
