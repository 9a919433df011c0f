# A step ran the wrong program, or got an outer job's value

**Showed.** With `PATH=venv/bin:$PATH`, `srun python3` ran the system's. A job with `--export=N=1` submitted one with `--export=N=2`, whose step got 1. No release had either.

**Cause.** [The fix of `--export`](srun-export-differs-from-slurms.md) passed over relative folders of `PATH`, and kept an inherited `SLURM_EXPORT_ENV`.

**Fix.** Relative folders count, and `sbatch` drops that variable within a job.

**Test.** `a_steps_program_is_found_in_a_relative_folder_of_the_path` and `a_step_gets_no_value_from_the_export_of_an_outer_job`.

**Found by.** An independent test of the fixes to scripts.
