# A scheduler's wrong clock deleted what jobs keep

**Showed.** A scheduler whose clock was two days behind published a job with `replace = true`. Once its clock was right, the next pruning deleted the old output, which was to be kept for a day.
A clock that is right at first and ahead later did the same. With an error of eight days, a failed job's work was discarded, and could not be resumed.

**Cause.** Each was kept until a date by one wall clock, which was compared with whatever clock the active scheduler had later.

**Fix.** Each goes only if schedulers have also known it for its whole time, by their monotonic clocks. From format 7 those ages are saved in a note at each pruning.
A replaced output's folder names its time unless that is the default, since its date alone does not tell.

| rejected | why |
|---|---|
| Count in memory alone. | With a restart each month, an output that is kept for a year would never go. |
| Bound the clock by its least offset from the time served. | An outage looks like a leap, so one wrong day would delay all later pruning for good. |
| Ask the coordinator's clock too. | One bad time server sets both. |

**Test.** `replaced_outputs_and_failed_work_last_their_time_whatever_the_clocks_say`, and `the_next_scheduler_goes_on_counting_without_the_time_in_between`.

**Cost.** One small commit in ten minutes while anything is kept. Time with no scheduler does not count, and each takeover adds up to twenty minutes. Before `finalize`, and beyond 8,192 things, a takeover starts the count again.
What an earlier release has kept is counted from the upgrade, and a replaced output of its is counted for a day, whatever its `keep_replaced`. [The history of jobs](schedulers-clock-forgets-ended-jobs.md) still goes by dates.

**Tried since.** An independent test of the fixes reported no bug in this one.

**Found by.** An independent test of the core and of jobs, which gave each node a clock of its own.
