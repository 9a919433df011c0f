# An exclusive script waited for a dead worker beside an idle one

**Showed.** A worker that was silent just as `sbatch --exclusive` ran was barred for good. And just after the schedulers had restarted, that command said that no worker was up.

**Cause.** `sbatch` stored the names of the workers that the scheduler knew at that moment.

**Fix.** From format 7 it stores their size too, and any worker of that size will do. A new scheduler waits for its workers to enrol before it lists them, for at most 4 s.

**Test.** `an_exclusive_script_runs_on_a_worker_of_its_size_that_was_away_when_it_was_submitted` and `an_exclusive_script_is_accepted_before_any_worker_has_reached_a_new_scheduler`.

**Cost.** `sinfo` takes 4 s until a scheduler has heard from its first worker.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
