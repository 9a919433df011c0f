# `sbatch` within a job dropped a `SLURM_EXPORT_ENV` that its user had set

**Showed.** In a driver script, `SLURM_EXPORT_ENV=ALL sbatch --export=NONE job` gave that job's steps none of its variables. 0.5.0 was right.

**Cause.** [An earlier fix](step-runs-another-program-or-gets-an-old-value.md) dropped that variable within any job.

**Fix.** `sbatch` notes the value that it has set itself, and drops only that.

**Test.** `but_it_gets_the_list_that_its_user_has_set_within_that_job`. The earlier fix's test set the variable by hand, and now has a real outer job with a list.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
