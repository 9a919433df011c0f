# A step ignored `--open-mode=append`

**Showed.** In a job with that flag, `srun -o results` emptied the file.

**Cause.** `sbatch` did not set `SLURM_OPEN_MODE`, and `srun` always truncated.

**Fix.** Both use that variable, and `srun` takes the flag too.

**Cost.** None.

**Test.** `steps_inherit_the_open_mode`.

**Found by.** An independent test of batch scripts.
