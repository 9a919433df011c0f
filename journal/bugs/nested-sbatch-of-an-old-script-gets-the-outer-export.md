# Within a script of 0.6.0's, `sbatch` passed on the outer job's `--export`

**Showed.** In a driver that 0.6.0 had submitted with `--export=PATH,N=1`, a step of `sbatch --export=ALL,N=2` got `N=1`.

**Cause.** [A fix](nested-sbatch-drops-a-chosen-export-env.md) dropped the outer list only if `PACTFS_JOB_EXPORT` repeated it, and took the case without that variable out of a test.

**Fix.** `sbatch` always sets that variable. Within a job that lacks it any list is dropped, as in 0.6.0.

**Test.** `a_step_gets_no_value_from_the_export_of_an_outer_job_of_an_earlier_release`, which is that case again.

**Found by.** An independent test of the fixes to jobs and batch scripts.
