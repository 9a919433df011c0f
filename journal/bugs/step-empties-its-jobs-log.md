# A step emptied its job's log

**Showed.** `srun tool -o /dev/stdout` removed all that earlier steps had printed, and the job was `COMPLETED`.

**Cause.** `srun` became its command, which so had the log itself for its stdout. Slurm gives it a pipe.

**Fix.** `srun` gives its step a pipe for each stream that is a file, copies those, and passes signals on. `sbatch -e /dev/stdout` now means the log, where it dropped stderr.

**Cost.** A second process for each step, and one more copy of what it prints. A step that is killed by a signal gives 128 plus its number, as in Slurm.

**Test.** `a_step_that_opens_its_streams_by_name_empties_no_log`.

**Found by.** An independent test of batch scripts.
