# A script was blamed when its `sbatch` met an outage

**Showed.** The datanodes were away for 40 s while a script submitted its next stage. It was `FAILED` for good, or `COMPLETED` with that stage never submitted.

**Cause.** Its worker gave up on the scheduler after a minute, or at its first error, and did not count that as trouble of the system's.

**Fix.** The worker asks until it has an answer. Every request may be repeated. Requeueing was rejected, since it would restart a workflow's driver for one `squeue`.

**Test.** `a_scripts_sbatch_outlasts_an_outage_that_makes_the_scheduler_give_up`. It lasts as long as the scheduler tries to store that script, which is 30 s.
A first test ended the outage when another submission had been refused, and passed without the fix.

**Cost.** Such a command hangs for as long as the outage lasts.

**Found by.** An independent test of jobs and batch scripts, on 0.6.0.
