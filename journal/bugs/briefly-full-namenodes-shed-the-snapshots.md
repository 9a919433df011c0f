# Briefly full namenodes shed the scheduled snapshots (open)

**Showed.** If another program fills the namenodes' disks for 30 s, scheduled snapshots are deleted, though they keep few rows.

**Cause.** For namenodes there is no test of what would be gained.

**Fix.** None was tried.

**Cost.** None.

**Test.** `bugs/open/briefly-full-namenodes-shed-the-snapshots`.

**Found by.** An independent test of the fixes to backups and snapshots.
