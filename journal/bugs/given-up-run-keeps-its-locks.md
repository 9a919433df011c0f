# A run that had been given up kept its locks

**Showed.** A script under `flock -n` was requeued when its machine died, met its own last run's lock, and was `FAILED`. If the worker was cut off only from the schedulers, the next run waited for as long as the cut lasted.

**Cause.** Locks ended only with their session, and a run's end did nothing to that.

**Fix.** A session's row names the run for which its worker opened it. Its locks bind nobody once that run has ended, which is safe since the same commit fences its writes. Having the worker look at its warrant was tried first, but a dead worker cannot.

**Test.** `a_script_that_is_run_again_does_not_meet_the_lock_of_its_last_run`.

**Cost.** A field in that row, from format 6. The coordinator looks up the run of each script that holds a lock, in each round of upkeep and for each rival. The locks of a mount that a script starts itself still end only with its session.

**Found by.** An independent test of jobs and batch scripts.
