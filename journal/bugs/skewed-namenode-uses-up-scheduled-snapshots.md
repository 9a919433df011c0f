# A namenode with a wrong clock used up the scheduled snapshots

**Showed.** One namenode's clock was two hours off. Each failover to it or from it made an hourly snapshot, and deleted the oldest. With `--keep 4`, four failovers in 11 s deleted the last copy of a removed file.

**Cause.** A snapshot was due when the clock differed by a period, either way, from the time that was last served. That was meant to cost one snapshot for a jump. But to the schedule, a steady error is a jump at every failover.

**Fix.** A schedule follows a clock back only once one coordinator has seen it stay there for two periods, by its monotonic clock, or for two days if that is less. Going back and forth then makes no more snapshots than the time that it takes.

**Cost.** After a clock has gone back, up to four periods pass with no snapshot, and there were more while no reign lasted for two, until [the rule was changed](failovers-stop-a-schedule-after-a-wrong-clock.md). A jump forwards still makes one, since it cannot be told from a time in which the cluster was down.

**Test.** `coordinators_whose_clocks_differ_do_not_use_up_a_schedule_or_stop_it`.

**Found by.** An independent test of the core, which gave each node a clock of its own.
