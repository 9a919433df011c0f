# The results of a step that worked in `/tmp` were cleaned away

**Showed.** Under a task account, `salloc srun -D /tmp touch result` exited 0, and the file was removed once the account was idle. A script's was kept.

**Cause.** Only the job's own folder and logs were spared.

**Fix.** A step from a login node tells its worker where it runs, and that is spared too.

**Cost.** None.

**Test.** `the_results_of_a_step_that_works_in_tmp_are_not_taken_for_leftovers`, which failed before.

**Found by.** An independent test of batch scripts.
