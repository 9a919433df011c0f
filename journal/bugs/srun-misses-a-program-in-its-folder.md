# `srun` did not find a program in its folder

**Showed.** `srun a.out` failed, where Slurm 22.05 runs it.

**Cause.** Only `PATH` was searched.

**Fix.** The step's folder is tried last.

**Test.** `a_steps_program_is_looked_for_in_its_folder_last`.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
