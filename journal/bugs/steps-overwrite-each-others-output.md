# Steps overwrote each other's output

**Showed.** With `srun -o part-%J.txt`, only the last step's output was left, and the job was `COMPLETED`.

**Cause.** Steps had no numbers. `%J` was the job's id, and `%s` was always "batch".

**Fix.** Each `srun` appends a byte to a file of the run's, and takes its offset as its number. The same script was then run on Slurm 22.05.8. That showed more differences, which are mended too: `-o none`, `all`, `-` and `0`; `-o` beside `-D`; `$PWD` and the step's name; and variables such as `SLURM_STDOUTMODE`, which are now honoured or refused. [The reference](../../docs/reference/slurm.md#srun) lists four that stay, since closing them would break scripts that work.

**Cost.** None.

**Test.** `steps_have_their_own_numbers_and_files`.

**Found by.** An independent test of batch scripts.
