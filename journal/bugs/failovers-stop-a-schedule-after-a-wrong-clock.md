# After a wrong clock, restarts keep a schedule from making any snapshot (open)

**Showed.** The namenodes ran once with a clock that was a year ahead. After it was put right, they were restarted more often than every two periods, and no snapshot was made. `status` said nothing. A daily schedule needs a reign of two days.

**Cause.** How long the clock has been back is kept in one coordinator's memory.

**Fix.** None has been tried. The time at which the setback was first seen could be stored, and cleared by a coordinator that is not behind.

We keep the fix that caused it, since that bug deleted snapshots.

**Test.** [A script](../../bugs/open/failovers-stop-a-schedule-after-a-wrong-clock).

**Found by.** An independent test of the fixes to schedules.
