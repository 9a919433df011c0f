# `srun` gave a step other variables than Slurm does

**Showed.** After `sbatch --export=A=first`, a step had all of its script's variables. With `srun --export=ALL,B=given`, the list's value won over the script's. With a list that lacked `PATH`, the step's program was not looked for on the script's.

**Cause.** `srun` shared the rule of `sbatch`, and ignored `SLURM_EXPORT_ENV`.

**Fix.** It has Slurm's own rule. The test's four cases were run on Slurm 22.05.8. A step still gets `TMPDIR` and the variables that carry its rights, and its program is found on the script's `PATH`, where Slurm would fail.

**Test.** `a_step_inherits_the_export_of_its_script`.

**Cost.** A script that was submitted with a list, and gives its steps more, must now say so, as under Slurm.

**Found by.** A review of the manual.
