# A scheduler's wrong clock forgets jobs that have ended (open)

**Showed.** After a scheduler's clock had been 31 days behind, a job that had just published was forgotten, with its status and logs. Its output stayed.

**Cause.** The history of jobs is pruned by comparing two wall clocks. By reading, so is that of scripts.

**Fix.** None has been tried. [The ages of what jobs keep](schedulers-clock-deletes-what-jobs-keep.md) are saved in one note, which cannot hold a month of jobs. Each record would need the time served at its end.

**Test.** [A script](../../bugs/open/schedulers-clock-forgets-ended-jobs).

**Found by.** An independent test of the core and of jobs, by reading.
