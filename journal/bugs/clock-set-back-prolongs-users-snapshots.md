# A clock that is put right prolongs users' snapshots (open)

**Showed.** A cluster had a daily schedule and one of a second. Its clock ran ahead and was put right. A user's snapshot, then six days old, was still there after eight.

**Cause.** While any schedule waits to follow the clock back, `date_snapshots` adds a calendar entry for every new snapshot of the others too. The calendar holds 241, so those push out the entries that date users' snapshots, whose week begins again. By reading, a period under 12 minutes fills it within a daily schedule's wait.

**Fix.** None has been tried. Only schedules that are set back need to be dated.

**Test.** [A script](../../bugs/slow/clock-set-back-prolongs-users-snapshots), which takes seven minutes.

**Found by.** An independent test of the fixes to schedules.
