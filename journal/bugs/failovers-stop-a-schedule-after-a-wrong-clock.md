# After a wrong clock, restarts kept a schedule from making any snapshot

**Showed.** The namenodes ran once with a clock that was a year ahead. After it was put right, they were restarted more often than every two periods, and no snapshot was made. `status` said nothing. A daily schedule needed a reign of two days.

**Cause.** [How long the clock had been back](skewed-namenode-uses-up-scheduled-snapshots.md) was kept in one coordinator's memory.

**Fix.** A schedule follows a clock back once its next snapshot is a period late, or two days if that is less. Its newest snapshot's age is read from the calendar by which users' snapshots expire, which counts the time that all coordinators have served.
While the clock is back, the coordinator saves that time each second, and adds an entry if the calendar has none after the snapshot. Such an entry is kept however old it gets. No format changes.

| other options | what is against them |
|---|---|
| Store how long the clock has been back. | It needs a new row, and does nothing before `finalize`. |
| Move the schedule's own date back, to two periods from now. | With three different clocks, the middle one takes the slowest one's date for a snapshot that is due. |
| Judge by the dates of the snapshots. | The first failover to a slow clock would cost a snapshot, and every one would if few are kept. |

**Cost.** While the clock is back, one small commit and one look through the named snapshots each second. Time with no coordinator does not count, and each reign loses up to a second.

**Test.** `short_reigns_add_up_until_a_schedule_follows_the_clock_back`, and `a_schedules_newest_snapshot_goes_on_ageing_beyond_the_calendars_reach`.

**Found by.** An independent test of the fixes to schedules.
